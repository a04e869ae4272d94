# A code host that is restored from a backup reuses numbers

A tester restored Gitea from a backup under a running queue, and found two defects.

| Defect | Cause | Fix |
| --- | --- | --- |
| The team's CI executed 6 runs on a budget of 4 | The fence of builds had moved back, so acknowledged pushes looked as if they had failed, and their slots were released | The leader records in the log that a push took effect (`ConfirmCiPush`), and a claim never has a lower number |
| A new pull request got the verdict of a lost one, and was never queued | Its number and the id of its label event had both been assigned before | A change also stores the time of its label event |

Putting the time into the event's id would have needed no new field, but a leader of release 0.5 would then withdraw every such change during a rolling upgrade.

The first fix kept the acknowledgement in the leader's memory, so a restore and a failover together released the slots of the last push. The replicated one costs one log entry for each push that creates branches.
`CiSimulationTest.runsKeepTheirSlotsAfterARestoreOfTheGitServer` has both cases.

## A lost verdict stayed lost for an hour

The audit's scenario `queues-rollback` found a third. Two pull requests failed between the backup and the restore, so afterwards they had their label and the status "Queued" again.
A poll lists only recent updates, and the restore had brought back their old update times. Only the hourly full list would have found them.

| Option | Verdict |
| --- | --- |
| A full list after a failed request | An idle repository is polled every 2 minutes, and can miss the outage |
| A full list after a rollback of the remote | A restore that loses only failures moves no ref |
| A full list every 6 polls for each of its pages, and at least hourly | Chosen. It adds 60 requests an hour at any size, and takes a minute for each 50 labelled pull requests |

The full list used to replace that poll's list of updates, which then missed a removed label. It now follows it. `GiteaLabelIndexTest` covers both.

## Limit

The server can lose a push before any leader has recorded its effect: its reply is lost or its leader dies within one commit of the log, and the restore precedes the next claim.
A fence below the confirmed number proves a restore, so that claim counts every recorded push as effective, and its runs keep their slots. An ordinary failover costs nothing.
`CiSimulationTest.runsOfAnUnacknowledgedPushKeepTheirSlotsIfTheRestoreLosesAnEarlierPushToo` tests it.

What remains is a backup that was taken after the queue's previous push of branches. The next leader then sees the same log and refs as after a push that never arrived,
and the CI can post no status for a commit that the host has lost. Keeping those slots would block them after each ordinary failover during a push, until an administrator releases them.
`CiSimulationTest.runsOfAnUnacknowledgedPushKeepTheirSlotsAfterARestoreOfTheGitServer` is expected to fail.
