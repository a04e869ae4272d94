# A recovery trusted one coordinator's view

Found by a model, as tester. The testers found five wrong results of `cluster recover`.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| It removed a working majority | It asked only a coordinator that was cut off | The command and the coordinator both probe the HTTP addresses of the lost ones | `RecoveryIT.recoveryIsRefusedWhileALostCoordinatorAnswersClients` |
| A repetition denied the loss | The membership no longer had the lost ids | The first answer is stored with the incarnations, which every survivor copies | `DeadMemberTest.recoveryOfAMinorityReportsThePossibleLoss` |
| It denied the loss of the only log | An empty log takes the configured peers for voters | Without a log, or with a lost name that no log has, the majority counts as lost | `DeadMemberTest.recoveryWithoutAnyLogReportsTheLoss` |
| It ignored a coordinator that was added later | The survivor's log did not name it | Every known peer must answer or be lost, and the command compares the survivors with its directory | `DeadMemberTest.recoveryNeedsAKnownPeerThatNoRemainingLogNames` |
| It printed too late a time, and kept discarded cursors valid | A deposed leader's last entries never committed | The time is that of the last entry known to be committed, and later cursors expire | `DeadMemberTest.recoveryReportsNoTimeOfAnUncommittedEntry`, `QueueStoreRecoveryTest` |

**Cost.** New fields in `Incarnations` and, under rules version 4, in `StartEpoch`. After a restart the printed time can be a second early, and cursors of that second expire. A coordinator that answers neither its peers nor the operator still cannot be told from a lost one.
