# Regression tests of a stopped queue

Each test below was run with the named edit in a copy of today's code, and failed. The other tables have the remaining bugs of this kind.

| Bug | Test | Edit |
| --- | --- | --- |
| `builds-known-k23-fix-of-jobs-cannot-land` | `JobFileTest.onlyARepairLandsWhileTheFileIsInvalid` | The lander throws while the file is invalid |
| `client-slow-streams-exhaust-heap` | `SlowClientTest.largeResponsesShareABoundedMemory` | A response reserves no memory |
| `client-slow-log-readers-block-logs` | `SlowClientTest.stalledDownloadsOfALogDelayNoOtherReader` | 16 threads read the logs and write the responses |
| `client-sessions-block-probes-without-quorum` | `AuthenticatorTest.boundsTheSessionsThatWaitForAQuorum` | A limit 100 times as high |
| `k13-slots-stay-charged` | `LeaseProtocolTest.repeatedRestartsDoNotPostponeTheExpiryWithoutBound` | The logged silence is always 0 |
| `clients-log-of-running-build-says-passed` | `LiveLogsIT.theLogOfABuildWithJobsIsThatOfTheDecidingJob` | The package `logs` of abbdee61 |
| `client-exit-0-without-result` | `LauncherIT.failsIfItsOutputCannotBeWritten` | Errors of the writer are ignored |
| `k30-limits-omit-memory` | `LargeEntryCacheTest.readsALargeEntryOnceUntilTheLogIsTruncated` | No entry counts as large |
| A logged batch of 0.4 with oversized stacks | `OversizedStacksTest`, 2 of 3 | Entries of rules version 3 are not checked |
| `k37-wrong-conflict-named` | `ReportingTest.failureCommentNamesTheConflictingPullRequestAndTheFailingLines` | The former text |
| `ops-missing-revocations-readmit-worker` | `CoordinatorNodeTest.refusesToStartWithoutTheRevocationsThatItHasRead` | `RevocationsMarker.requireRevocations` never throws |
| `ops-missing-revocations-readmit-worker` | `ClusterCommandTest.deletedRevocationsAreNeitherReplacedNorOmittedFromANewCoordinator` | The same |
| `ops-recover-ignores-erased-survivor` | `DeadMemberTest.recoveryCountsASurvivorThatHasLostItsDisk` | `ClusterRecovery` ignores `findSurvivorsWithoutData` |
| `ops-redeployed-restore-starts-epoch` | `DamagedStorageTest.initialDirectoryOnAReplacedDiskStartsNoEpoch` (case 1) | `InitialSnapshot.completeStorage` raises the epoch again |
| `ops-copy-after-restore-stops-cluster` | `DamagedStorageTest.initialDirectoryOnAReplacedDiskStartsNoEpoch` (case 2) | `InitialSnapshot.completeStorage` ignores `hasJoined` |
| `ops-restore-in-new-directory-drops-pull-requests` | `StaleChangeCancellerTest.waitsOnlyForThePauseOfARestore` | `tryCancelChanges` ignores the pause of a restore |
| `push-interval-ends-at-failover` | `LandingOptionsTest.waitsForMinimumIntervalAfterTheLandingOfAnotherLeader` | `Lander` ignores `isWithinPushInterval` |
| `ops-pause-does-not-stop-push` | `PausedPushTest.abandonsThePushAndLandsTheChangeAtTheResume` | `Lander` does not set `pushedIntent` |
| `worker-crash-stops-speculation` | `LostBuildTest.speculationStopsAfterFiveIncidentsHoweverManyBuildsEachLoses` | `LossCounter.addLoss` counts every loss |
| `review-core-dependent-kills-valid-dependency` | `WorkerCrashTest` | `lostChanges` is ignored |
| `git-old-branch-exhausts-heap` | `CommitGraphTest.refusesBranchThatLeftTheMainlineTooLongAgo` | No limit on the commits of a graph |
| `review-git-enabling-edit-lands-unbuilt` | `CurrentGraphTest.rebuildsAChangeOnceIfAFileOfAnotherTargetEnablesItsDependency` | Definitions are not compared |
| `review-git-reland-after-accidental-push` | `RestoredQueueTest.landsRemovedDirectPushAgainAfterTheRevertOfItsLanding` | The former condition |
| `clients-shadow-blames-wrong-merge` | `MergeHistoryTest.fastForwardOfAnUpdatedBranchFollowsTheFormerTip` and `rebasedCommitsWithUnknownAuthorTimesAreOneMerge`, `MergedPullRequestTest` | The former conditions; an invalid time throws |
