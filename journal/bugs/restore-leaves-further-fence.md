# `restore` continued without the fence of a further queue

A model found this by reading. A surviving cluster could still land in that queue, and the command exited with status 0.

**Cause.** It was a decision, so that one unavailable repository could not prevent a restore. The command made it for the operator.

**Fix.** `restore` exits with status 3 before it replaces any state, and names each queue with its error. `--skip-fence` names those without which it may continue; the name of a pattern stands for its queues.

**What remains.** The command cannot know a repository that was added after the backup. A survivor stops there only if it can [read its own repository's fence](ops-survivor-lands-in-later-queue.md).

**Cost.** A script that restores beside an unavailable repository needs the option. The fences that were taken before the refusal stay taken.

**Test.** `GitRestoreIT.restoreIsRefusedBesideTheRunningClusterAndWithoutAFurtherFence`.
