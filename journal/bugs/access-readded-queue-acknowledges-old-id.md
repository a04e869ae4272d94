# A queue that was added again acknowledged its predecessor's id

Found by a model, as a tester, on real processes. `submit --wait` printed `landed` for a branch that the new queue had never seen.

**Cause.** The lookup of an earlier answer compared only the queue's name.

**Fix.** It ignores the changes of a removed queue, so the submission gets 409. See [queue-identity.md](../queue-identity.md).

**Cost.** One more read of the history for a final change outside the default queue.

**Test.** `QueueSupervisorTest.queueThatWasAddedAgainRefusesTheIdOfItsPredecessor`.
