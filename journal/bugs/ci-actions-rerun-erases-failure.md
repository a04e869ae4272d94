# A rerun on Gitea Actions erased a failure

A model found it. After "Re-run", a failed check showed as passed, and the pull request landed.

**Cause.** A rerun overwrites the job, and each read replaced the run's state.

**Fix.** The failure is committed at once, the states of checks only move forward, and the statuses of a repeated job are read. See [the rules](../team-ci-verdicts.md).

**Cost.** One more request for a run with a repeated job.

**Tests.** `CiRunEvaluatorTest.noSequenceOfReadsImprovesARecordedResult`, `TrackedRunTest.failureThatAFormerLeaderRecordedSurvivesARerun`.
