# A recovery kept discarded cursors valid in two cases

Found by a model, by reading. After the loss of a majority, cursors expire if their events follow the last entry that was known to be committed. The survivors identify that entry by its time.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| An uncommitted entry has the same millisecond | The time includes both entries | The reported time is 1 ms earlier if the next entry has that time, or if a peer has a more recent log | `DeadMemberTest.recoveryReportsNoTimeOfAnUncommittedEntry` |
| A second loss is accepted before the first leader | The leader used only a loss that had started the latest epoch, and the latest time of all losses. It then did not pause landing either | Each loss is stored with its epoch. The leader takes the earliest time of those after the queue's epoch | `IncarnationTableTest` |

Always excluding the last millisecond would expire the last valid cursor of every recovery. A log index would be exact, but no replica keeps the event sequence of an index.

**Cost.** In the first case, valid cursors of that millisecond expire too, and their clients resume from the cursor in the error. `Incarnations.loss_times_ms_by_epoch` replaces an unreleased field.
