# The fence named no cluster

Found by a model, as tester. A surviving cluster landed a change that its restored successor had cancelled. With a wrong URL, a cluster landed in a repository because another cluster's fence was there.

**Fix.** An intent's id now ends with the cluster's lineage and epoch. Every release writes that id into the fence's message, so the format is unchanged and older coordinators can finish such intents. A restored cluster keeps the lineage of its backup. `FenceGuard` claims the fence at the start of an epoch, and refuses a later epoch's fence and another lineage's. A fence without an owner is accepted, which covers earlier releases and the operator's override. A queue that has never landed may take another lineage's fence on the same history, since users delete a cluster and create a new one.

**Test.** `FenceGuardTest`.

**Cost.** Each landing reads the fence's message, and each direct push lists the remote's refs once more. Two clusters can no longer land in one repository. The claim follows the first election, so a predecessor can land until then, or for as long as the successor cannot reach the remote. A predecessor on release 0.4 ignores the owner.

## Before the claim

A cluster that reaches neither its predecessor nor the remote cannot stop that predecessor, so release 0.5 left those landings open.
It can avoid a promise that they would break: `CancellationCheck` refuses a cancellation with status 503 until this epoch owns the fence and has recorded the mainline.

| Which cancellations wait | Outcome |
| --- | --- |
| All in a pause, each asking the remote | Two second readers showed that any later pause then needed the remote |
| Those of changes that were accepted before the control version, which an epoch raises to its time | Not exact. The predecessor also holds changes that are submitted again after a restore, and each control moved the bound. Every new process asked the remote again. Supersession and pull requests had no check |
| All, until the lander commits `RecordFence` for this epoch (chosen) | The check reads only replicated state, and is in the one method that commits commands |

**Tests.** `EpochTest.changeIsCancelledOnlyAfterItsEpochHasTakenTheFence`, `FenceGuardTest.recordsTheFenceOnlyAfterTheLastPushOfItsPredecessor`.

**Cost.** One command and one snapshot field under rules version 4. In a cluster that was ever restored or recovered, each cancellation takes one read barrier.
If the fence cannot be pushed after a restore, new changes cannot be cancelled either.

## The restore takes the fence

The argument above assumed that the claim belongs to the cluster. `mergeq restore` now makes it, with the same `FenceGuard`, before it changes the directory. If it cannot, it
restores nothing. So no restored cluster exists before its predecessor is excluded.

- The command raises its epoch above the fence's. That also lets it follow a predecessor [whose clock was ahead](ops-second-restore-loses-fence.md).
- A connected cluster uses another fence ref than a new directory does. The command takes both if its lineage owns them, so `connect` now precedes `restore`.
- It uses the first coordinator's mirror, which may still have a landing that a force-push has removed. The claim replaces the tip that the fence names, so it must record those first.
- An option to skip the claim was not added. A cluster that cannot push lands nothing anyway.

**Tests.** `FencedNodeTest`: `restoreExcludesTheOldClusterBeforeTheNewOneStarts` and the three other tests of a restore's fence.

**Cost.** `restore` needs the right to push, and clones the repository. A recovery still claims at its start, because it is refused while the cluster has a leader.
