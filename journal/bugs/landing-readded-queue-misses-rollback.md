# A queue that was added again took a rollback for another cluster

Found by a model, as tester. The git server returned to the fence of the removed queue. The new queue reported "another cluster", and kept confirming its lost landing.

**Cause.** `FenceGuard` classified a removed queue of its own cluster and epoch as foreign, and that check precedes the `RollbackDetector`.

**Fix.** Such a fence is available. Its position belongs to another log, so the detector reads it as 0 (`LandingGuard.omitOtherLog`). Without that, a removed queue with many landings made the rollback look like a force-push.

**Cost.** None.

**Test.** `FenceGuardTest.fenceOfARemovedQueueShowsARollback`.
