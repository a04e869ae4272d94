# An early `failure` freed the slot of a running build

A model found it. With TeamCity's statuses, four builds ran on a budget of two.

**Cause.** A commit status `failure` counted as the build's end.

**Fix.** The verdict is reported, and the slot is kept until the build has been stopped or reports again. See [the rules](../team-ci-verdicts.md). Without a cancel request, TeamCity is recognized by its description.
Any other CI is recognized by its behavior: `AssumptionMonitor` watches the runs that a first `failure` has released, and a second result of the same build is recorded in the replicated state for that account.

**Limits.** The runs that fail before that evidence can exceed the budget. Their statuses equal those of a CI whose build has ended, so only holding every failed run of every CI would prevent that.
If the second status is missing, the slot is kept for as long as the longest recent pass, which is an estimate: with durations of 5 to 60 s, the simulation released a run too early.

**Cost.** With `--ci-cancel-request`, one request and up to 15 s of a slot for each failed run. Without it, three further reads for each failed run.

**Tests.** `CiSimulationTest.ciThatPostsFailuresBeforeTheEndIsRecognizedAndStaysWithinTheBudget`, `TrackedRunTest.failedBuildIsStoppedBeforeItsSlotIsReleased`, `earlyFailureOfTeamCityKeepsTheSlotWithoutACanceller`, `HttpCancellerTest.stopsTheBuildOfAFirstFailure`.
