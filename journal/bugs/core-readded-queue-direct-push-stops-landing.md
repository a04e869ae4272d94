# A queue that was added again stopped if its first change was pushed directly

Found by a model, as tester. The direct push counted as a landing, after which the removed queue's fence counted as foreign, and its position made a force-push look like a rollback. The fix and the test are those of [landing-readded-queue-misses-rollback](landing-readded-queue-misses-rollback.md).
