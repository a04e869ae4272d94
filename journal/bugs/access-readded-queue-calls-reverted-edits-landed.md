# A queue that was added again said that reverted edits were on the mainline

Found by a model, as a tester, on real processes. It was a regression of the fix of access-readded-queue-acknowledges-old-id, and was never released.

**Cause.** That fix hid a predecessor's changes from the analysis of branches too.

**Fix.** They stay visible within one repository. See [queue-identity.md](../queue-identity.md).

**Cost.** None.

**Test.** `QueueIndexTest.omitsChangesOfRemovedQueueWithSameName`.
