# The fence named no cluster

Found by a model, as tester. A surviving cluster landed a change that its restored successor had cancelled. With a wrong URL, a cluster landed in a repository because another cluster's fence was there.

**Fix.** An intent's id now ends with the cluster's lineage and epoch. Every release writes that id into the fence's message, so the format is unchanged and older coordinators can finish such intents. A restored cluster keeps the lineage of its backup. `FenceGuard` claims the fence at the start of an epoch, and refuses a later epoch's fence and another lineage's. A fence without an owner is accepted, which covers earlier releases and the operator's override. A queue that has never landed may take another lineage's fence on the same history, since users delete a cluster and create a new one.

**Test.** `FenceGuardTest`.

**Cost.** Each landing reads the fence's message, and each direct push lists the remote's refs once more. Two clusters can no longer land in one repository. The claim follows the first election, so a predecessor can land until then, or for as long as the successor cannot reach the remote. A predecessor on release 0.4 ignores the owner.

## Before the claim (open)

A cluster that reaches neither its predecessor nor the remote cannot stop that predecessor, so no fix exists for those landings. `known-bugs/ops-K20-two-landers.py` shows one.
It can avoid a promise that they would break: `CancellationCheck` refuses a cancellation with status 503 until this epoch owns the fence and has recorded the mainline.

| Which cancellations wait | Outcome |
| --- | --- |
| All in a pause, each asking the remote | Two second readers showed that any later pause then needed the remote |
| Those of changes that were accepted before the control version, which an epoch raises to its time | Not exact. The predecessor also holds changes that are submitted again after a restore, and each control moved the bound. Every new process asked the remote again. Supersession and pull requests had no check |
| All, until the lander commits `RecordFence` for this epoch (chosen) | The check reads only replicated state, and is in the one method that commits commands |

**Tests.** `EpochTest.changeIsCancelledOnlyAfterItsEpochHasTakenTheFence`, `FenceGuardTest.recordsTheFenceOnlyAfterTheLastPushOfItsPredecessor`.

**Cost.** One command and one snapshot field under rules version 4. In a cluster that was ever restored or recovered, each cancellation takes one read barrier.
If the fence cannot be pushed after a restore, new changes cannot be cancelled either.
