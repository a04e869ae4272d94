# After one failed check, the uploads of the run's other checks were refused

A model found it as a tester, in the unreleased [separation of verdict and slot](../team-ci-verdicts.md).

**Cause.** The first failed check finishes the run, and a run with a new id holds its slot. Uploads were accepted only for the id of a charged run.

**Fix.** An upload is also accepted and stored for the branch of a charged run.

Its failures are added to the finished build by the command `ReportLateFailures`, so `explain` names them, and they count as evidence and for the ranking of flaky tests.
The coordinator finds the build's change in its copy of the state, so the state thread scans nothing. The command has no event, because the planner's models expect none for a finished build.

Delaying the verdict until all checks have ended, as release 0.6 did, was rejected: nothing tells the leader that a pipeline uploads, so every team would wait.

**Cost.** A new command of rules version 6. Until a cluster has that version, such failures are only stored.

**Limit.** An upload after the change's verdict, or for a group, is only stored. The verdict needs two failed runs, so the first one's upload normally precedes it.

**Test.** `CiRunRoutesTest.checkThatIsOpenAfterTheResultCanUpload`.
