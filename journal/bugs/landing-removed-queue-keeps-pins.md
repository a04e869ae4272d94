# A cancelled change's commit stayed on the server after its queue was removed

Found by a model, as tester. Only the queue's own maintenance deleted pins, every 10 s and after a fetch of its branch.

**Fix.** The leader deletes all pins of a removed queue when it stops its services, unless another queue or cluster has those refs by then. The maintenance deletes unused pins also if the branch cannot be fetched.

**Cost.** One listing for each removal. It is tried once: if the remote is down or the leader fails at that moment, the pins stay below `refs/mergeq/`.

**Test.** `QueueSupervisorTest.pinOfACancelledChangeIsDeletedWithoutItsQueueOrItsBranch`.
