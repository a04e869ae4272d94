# A code host that is restored from a backup reuses numbers

A tester restored Gitea from a backup under a running queue, and found two defects.

| Defect | Cause | Fix |
| --- | --- | --- |
| The team's CI executed 6 runs on a budget of 4 | The fence of builds had moved back, so acknowledged pushes looked as if they had failed, and their slots were released | The leader records in the log that a push took effect (`ConfirmCiPush`), and a claim never has a lower number |
| A new pull request got the verdict of a lost one, and was never queued | Its number and the id of its label event had both been assigned before | A change also stores the time of its label event |

Putting the time into the event's id would have needed no new field, but a leader of release 0.5 would then withdraw every such change during a rolling upgrade.

The first fix kept the acknowledgement in the leader's memory, so a restore and a failover together released the slots of the last push. The replicated one costs one log entry for each push that creates branches.
`CiSimulationTest.runsKeepTheirSlotsAfterARestoreOfTheGitServer` has both cases.

## Limit

The server must lose a push before any leader has recorded its effect: its reply is lost or its leader dies within one commit of the log, and the restore precedes the next claim. Its runs then lose their slots unless the CI has reported their start.
The next leader sees the same log and refs as after a push that never arrived, and keeping those slots would block them after each ordinary failover during a push.
`CiSimulationTest.runsOfAnUnacknowledgedPushKeepTheirSlotsAfterARestoreOfTheGitServer` is expected to fail.
