# A queue that was added during `pause --all-queues` landed changes

Found by a model, as a tester, on real processes. The pause of a restore had the same gap.

**Cause.** The pause existed only as a copy in each queue.

**Fix.** The cluster stores it, and `queue add` warns of it. See [queue-identity.md](../queue-identity.md).

**Cost.** It applies from rules version 6, so not while a coordinator of release 0.6 runs. One new field of the snapshot.

**Test.** `AllQueuesPauseTest`.
