# Interactions in the state machine

Groups, several queues, returns of displaced changes and confirmations were written at the same time. Each had its own random test, and none of those
generated the commands of the others. `RandomOperations` generates all of them for one queue, and `CheckedQueue` compares each landing with its tested tree and
each transition with a restored replica. On the first run, 213 of 300 seeds failed.

| Defect | Found by |
| --- | --- |
| `ShortenReturns` raised the queue's counter but not the cluster's: two changes shared an index, and a restored replica diverged | reading; nearly all of those seeds |
| The upgrade to rules version 5 had lost its call of `upgradeContainers` in a refactoring | reading |
| A requeued change that shared a push with a former dependent moved ahead first, and named a build of another tree | reading |
| The rebase of a container discarded the pass of a requeued member, which landed with no build | 2 of 3,000 seeds |
| An orphan that the same transition held stayed in a set outside the snapshot, and could land without its parent | 1 of 400 seeds |
| A retry of an unconfirmed contained change erased its containers | 6 of 400 seeds |
| A child whose own hold had ended was not released with its suspected parent | 1 of 3,000 seeds |
| A group selected jobs for the union of its targets, which hides a member to which no job applies | reading |
| A waiting job of a held change's probe was removed, and the next free slot threw an exception | reading |
| A group's member could fail during its push, by the leader's decision or by a merge failure | reading |

`InteractionTest` has a test of each that failed before its fix. Four of the defects that reading found had not appeared in 400 seeds.

The orphan's defect also exists under rules version 4, whose results are fixed: 1 of 6,000 seeds still shows it before the upgrade. It needs one force-push
that lands a container whose contained change has a stack child. `InteractionTest.stackChildFailsWithItsParentUnderRulesVersion4` is expected to fail.

One seed ended in a cycle: a child that the mainline had displaced blocked the former dependency of its suspected parent. That is no defect, because the leader allows
overtaking once no fault remains. The test now does the same.

## Against release 0.5

The same generator, with epochs, CI jobs and raised versions, drove today's core and that of release 0.5 in a second class loader, under versions 1 to 4. Commands went
through the log's codec. After each one, the rejection, the events and the decoded snapshot of 0.5 were compared. The only difference is the text of one rejection: a report that names
a build with jobs, and not one of its runs, now "holds no slot". Its reason is the same, and no state stores the text.

## The index of held changes

Indexes by reason and by parent do not suffice: whether a hold for a broken mainline has ended depends on the change's targets. `HeldChanges` therefore also keeps the
candidates for a release. A change is one after its hold, after the release of its parent, and after any change of the mainline's health. A restored replica starts with
all of them, so the comparison of replicas tests this index.

With 50,000 unconfirmed changes, as the mean of 200 commands in one run on a busy machine:

| | Before | After |
| --- | --- | --- |
| Any transition | 8 ms | 0.02 ms |
| Counting the changes, as each submission does | 22 ms | 0.004 ms |
| A verdict | 40 ms | 0.7 ms |
| One confirmation | 51 ms | 0.07 ms |

Holding 50,000 changes for a broken mainline, one command each, had not ended after a minute; it now takes 0.6 s. Each transition still reads all suspects and the displaced changes
in the graph, and `listDisplacedPredecessors` reads all held changes.
