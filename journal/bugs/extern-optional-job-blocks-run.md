# A job that was not required blocked a landing silently

A model found it. The required job had passed, and nothing landed or was reported while another job waited for a runner.

**Cause.** The verdict waited for the slot, and the problem looked only at required checks.

**Fix.** On Gitea the pass is reported at once. On GitHub it must wait, because a required job may follow. On both, `ci_run_stuck` names the job. See [the rules](../team-ci-verdicts.md).

**Cost.** None.

**Tests.** `TrackedRunTest.optionalJobKeepsTheSlotButNotTheVerdict`.
