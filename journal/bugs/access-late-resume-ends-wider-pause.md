# A delayed control undid a later one of another scope

Found by a model, as a tester, on real processes. A delayed `resume` of a queue ended the later pause of its pattern or of all queues. A lift did the same to a later window, and `queue set` on a pattern to a later setting of its queue.

**Cause.** Requests conflicted only if their queue and the name of their setting were equal.

**Fix.** `ControlConflicts` compares what they write. `queue add` now takes `control_version` too. See [queue-identity.md](../queue-identity.md).

**Cost.** It applies from rules version 6, so not while a coordinator of release 0.6 runs. More concurrent controls get 409.

**Test.** `DelayedControlsTest`, `QueueAccessTest.delayedAdditionDoesNotUndoALaterRemoval`.
