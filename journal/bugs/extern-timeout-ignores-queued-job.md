# The timeout released runs with a queued job

A model found it. A job that was not required waited for a runner, and eight runs then executed on a budget of two.

**Cause.** Only required checks suspended the timeout.

**Fix.** Any queued job or workflow of the push suspends it. See [the rules](../team-ci-verdicts.md).

**Cost.** None.

**Tests.** `TrackedRunTest.optionalJobKeepsTheSlotButNotTheVerdict`.
