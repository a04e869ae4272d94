# After a move of a further repository, its queue landed on the old URL

Found by a model, as tester. The operator changed `url` in `repositories/tools.yaml`. The queue found no file for its replicated URL, and continued there with inherited settings.

**Cause.** A repository without a file is valid, and nothing recorded that this one had had one.

**Fix.** `QueueSettings.usesRepositoryFile` is recorded and enforced like [`usesCodeHost`](../missing-repository-file.md). Without the file the queue lands nothing, and `status` says to restore it, or to remove the queue with `--force` and add it with the new URL. The new queue takes the removed one's fence. `queue set --repository` was not added, because rights, history and mirrors are keyed by the URL.

**Cost.** A field of `SetQueue` under rules version 6. The leader records it once for each existing queue with a file, which restarts that queue's services. Until then a move is not detected. A file can no longer be deleted while its queues exist; one with only `format` and `url` suffices.

**Test.** `QueueSupervisorTest.queueWhoseFileGetsAnotherUrlStopsUntilItIsAddedAgain`.
