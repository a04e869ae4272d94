# A code host that is restored from a backup reuses numbers

A tester restored Gitea from a backup under a running queue, and found two defects.

| Defect | Cause | Fix |
| --- | --- | --- |
| The team's CI executed 6 runs on a budget of 4 | The fence of builds had moved back, so acknowledged pushes looked as if they had failed, and their slots were released | Only the last recorded push can be in doubt, and not even that one for the leader that got its reply |
| A new pull request got the verdict of a lost one, and was never queued | Its number and the id of its label event had both been assigned before | A change also stores the time of its label event |

Putting the time into the event's id would have needed no new field, but a leader of release 0.5 would then withdraw every such change during a rolling upgrade.

## Limit

If the leader also changes, the runs of the last push lose their slots unless the CI has reported their start. The new leader sees the same log and refs as after a push that never arrived.
Keeping those slots would block them after each ordinary failover during a push. Replicating each acknowledgement was not tried.
