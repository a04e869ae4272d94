# An early `failure` freed the slot of a running build

A model found it. With TeamCity's statuses, four builds ran on a budget of two.

**Cause.** A commit status `failure` counted as the build's end.

**Fix.** The verdict is reported, and the slot is kept until the build has been stopped or reports again. See [the rules](../team-ci-verdicts.md). Without a cancel request, only TeamCity is recognized, and the time is an estimate.

**Cost.** With `--ci-cancel-request`, one request and up to 15 s of a slot for each failed run.

**Tests.** `TrackedRunTest.failedBuildIsStoppedBeforeItsSlotIsReleased`, `earlyFailureOfTeamCityKeepsTheSlotWithoutACanceller`, `HttpCancellerTest.stopsTheBuildOfAFirstFailure`.
