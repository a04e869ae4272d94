# The timeout released runs whose second check had not started

A model found it. During an outage of one check's machines, ten runs accumulated on a budget of two.

**Cause.** The timeout exempted queued checks, but not unreported ones.

**Fix.** An unreported check suspends the timeout. See [the rules](../team-ci-verdicts.md).

**Cost.** A staged pipeline needs `--ci-fail-fast` beside `--ci-timeout`.

**Tests.** `TrackedRunTest.timeoutReleasesNoRunWithAnUnreportedCheck`.
