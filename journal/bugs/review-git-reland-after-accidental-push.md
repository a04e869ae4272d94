# A branch failed after an accidental push, its landing and a revert

Found by a model, as second reader of the fix in [bugs/ops-restore-relands-retried-change.md](ops-restore-relands-retried-change.md). A commit was pushed by accident, removed, landed and reverted. Its next submission failed as `merge_conflict`.

**Cause.** A submission read the records of force-pushes only if it had a commit that no landing lists, so it left `repeats_removed_commit` false.

**Fix.** After a force-push or a restore, every submission reads them.

**Test.** `RestoredQueueTest.landsRemovedDirectPushAgainAfterTheRevertOfItsLanding`.
