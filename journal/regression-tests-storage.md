# Regression tests of storage, replication and credentials

A model disabled the fixes in a copy of the source, in three batches, and ran the named tests. A batch disabled many fixes at once, so a test that needs a running cluster
could also have failed for another edit. The first batch made every coordinator's write hang, so its process tests were repeated without that edit.

| Bug | Test | How the fix was disabled | Result |
| --- | --- | --- | --- |
| `raft-history-damage-spreads` | `DamagedStorageTest.snapshotWithDamagedContentStopsTheNodeAndIsNotAdopted` | A snapshot's content is not verified | Fails |
| `raft-log-damage-unreported` | `DamagedStorageTest.majorityWithTruncatedLogsWaits` | The log is not compared with `log-end` | Fails |
| `ops-restore-archives-restored-state` | `RecoveryIT.restoreKeepsItsStateIfTheCoordinatorsHaveTheSameDataDirectory` | The state is created before the other directories are archived | Fails |
| The same | `DamagedStorageTest.clusterThatRequiresStateDoesNotStartEmpty` | The gate ignores `requiresState` | Fails with three nodes |
| `ops-rotate-token-moves-data-directory`, `ops-rotate-token-drops-users-file` | `ClusterCommandTest.rotationChangesOnlyTheTokens` | The file is written from its parsed values | Fails |
| `ops-backup-deletes-earlier-backups` | `ScratchDirectoryTest` (new) | The scratch directory is `DATA/backup` | Fails |
| `ops-recover-beside-live-leader` | `RecoveryIT.recoveryIsRefusedWhileALostCoordinatorAnswersClients` | No lost coordinator is probed | Fails |
| `ops-repeated-recover-denies-loss` | `DeadMemberTest.recoveryOfAMinorityReportsThePossibleLoss` | The first answer is not read | Fails |
| `ops-recover-with-new-coordinators-denies-loss` | `DeadMemberTest.recoveryWithoutAnyLogReportsTheLoss` | The configured peers count as voters | Fails |
| `ops-K8-unreadable-users-file` | `ReloadingFileTest` | The old content stays | Two cases fail |
| `client-signed-out-session-revives` | `SignOutIT.restoreOfAnEarlierBackupDoesNotReviveTheSession` | A restored cluster keeps the session key | Fails |
| `ops-K20-empty-majority` | `DamagedStorageTest.majorityWithErasedDisksWaits` | An erased disk counts as new | Fails |
| The same | `CoordinatorNodeTest.refusesToStartEmptyAfterTheLossOfItsDataDirectory` | The marker beside the configuration is ignored | Fails |
| `ops-K20-two-landers`, `git-K16-other-clusters-repository` | `FenceGuardTest` | No claim, and no owner is read | Five of six cases fail |
| `ops-K20-two-landers` | `EpochTest.changeIsCancelledOnlyAfterItsEpochHasTakenTheFence` | No cancellation is refused | Fails |
| `ops-restore-prints-wrong-time` | `RecoveryIT.restoreKeepsItsStateIfTheCoordinatorsHaveTheSameDataDirectory` | The command prints its own time | Fails |
| `ops-remove-worker-misses-later-token` | `ClusterCommandTest.revokesTokensThatWereIssuedInTheFuture` | The issue time is ignored | Fails |
| `pulls-k9-revoked-right-stays` | `AccountVerifierTest.revokedRightsEndAfterTheMaximumAge` | An account is read once | Fails |
| `client-sessions-refused-after-removal` | `MembershipChangeTest.lastCoordinatorForgetsARemovedPeerThatHasStopped` | No periodic update of the routes | Fails |
| `k21-diverged-replica-serves` | `RestartedReplicaTest`, `StateVerificationTest` | Every state counts as verified | Both fail |
| `ops-new-coordinator-never-reached` | `TransportTest.connectsOnceTheTrustedCertificateIsReadable` | The route is recorded before its channel | Fails |
| `ops-interrupted-add-coordinator` | `ClusterCommandTest.interruptedAdditionChoosesTheSameCoordinatorAgain` | The new peer's addresses count as taken | Fails |
| `ops-workers-command-crashes-in-upgrade` | `ClusterStatusTest` | No default for `lost_workers` | Fails |
| `k36-early-stamps-and-checkpoints` | `ReadExecutorTest`, `RocksDbKeyValueStoreTest` (new) | The default rejection; one attempt | Both fail |
| `raft-full-disk-blocks-cluster` | `DiskMonitorTest.nodeStopsWhenItsDiskFailsWhileTheLogIsIdle`, `DamagedStorageTest.nodeThatCannotStoreAnIncarnationStops` | No test of the disk, and failed writes are ignored | Both fail |
| `raft-stalled-disk-keeps-leader` | `DiskMonitorTest.followersReplaceALeaderWhoseDiskStalls` | No disk counts as stalled | Fails |
| `raft-link-fault-blocks-snapshot` | `PollingRoundTest.relaysForADemotionThatItsOwnLogLacks` | Routes follow the node's own log | Fails |
| `raft-unreachable-leader-keeps-leading` | `LinkFaultTest.leaderThatNoPeerCanCallGivesWay` | A successor needs every link | Fails |
| `raft-isolated-follower-reports-ready` | `LinkFaultTest.followerThatServesNoReadIsNotReady` | Readiness ignores the reads | Fails |
| `k11-second-fault`, five coordinators | `SecondFaultTest.nodesRestartOnEmptyDisksBesideTwoDeadOnes` | No voter is fenced | Fails |
| `k12-learner-stalls` | `SnapshotTransferTest.replicatorIsReplacedIfAProbeIsRejectedDuringItsInstallation` | No broken replicator is replaced | **Passes.** The new `replicatorInTheStateSnapshotWithoutAReaderIsReplaced` fails |
| `k30-limits-omit-memory`, limits | `SubmissionAdmissionTest` | The leader admits everything | Two of three cases fail |
| `k30-limits-omit-memory`, large requests | `RaftLogTest.largeEntryCommitsOnASlowLinkWithoutAnElection` | No cache, and a fixed timeout | **Passes.** `LargeEntryCacheTest` and the new `OrderedCallStreamTest` fail |
| `client-stacked-batch-kills-cluster` | `PendingChangeLimitTest.refusesAStackWhoseInheritedTargetsExceedALimit` | Inherited targets are not counted | Fails |
| `raft-clock-skew-slows-failover` | `RestartedReplicaTest.restartedFollowerLeadsAtOnceBesideAWrongClock` | A follower does not synchronize its clock | Fails |
| `raft-damaged-identity` | `StoredFileDamageTest` | Both copies must be intact | **Passes,** because it accepts a refusal. The new `DamagedStorageTest.damagedIdentityIsRepairedFromItsCopy` fails |
| The same | `RevocationFileTest` | A damaged file always stops the node | Fails |
| `recover-keeps-discarded-cursor` | `DeadMemberTest.recoveryReportsNoTimeOfAnUncommittedEntry`, `IncarnationTableTest` | The millisecond is kept; only the latest epoch counts | Both fail |
| `ops-interrupted-commands` | `ClusterCommandTest.interruptedCreationIsRepeated`, `interruptedAdditionOfAUserIsRepeated`, `ReconfigurationIT` | The markers are ignored; a name in any file is refused | All fail |
| `ops-second-restore-loses-fence` | `DamagedStorageTest.peersCopyTheInitialSnapshotOfOneMember` | The first start keeps the epoch | Fails |
| `ops-copy-after-restore-damages-storage` | `DamagedStorageTest.initialDirectoryCanBeCopiedAgainButNotOverAnotherState` | A second copy is not recognized | Fails |
| `ops-accepted-loss-lands-cancelled-change` | `DamagedStorageTest.damagedMajorityWaitsUntilTheLossIsAccepted` | No loss is recorded | Fails |
| `ops-missing-revocations-readmit-worker` | `RevocationsFileTest` | A missing file is empty | Both cases fail |

`k19-restore-forgets-cancellations`, `k38-starved-cluster` and the remaining cases of `k11`, `k30` and `k36` are open, and have expected failures instead.
