# The test of a backup acted on production (narrowed)

A model listed this after [an earlier fix](ops-test-restore-writes-pull-requests.md). The operator had to edit five things, and each omission took the repository over, launched CI jobs or sent notifications.

**Cause.** `restore` took every directory for that of the replacement.

**Fix.** `PredecessorGuard` decides from two facts:

| Fact | Action |
| --- | --- |
| The directory is a copy of the old cluster's, has the same repository, and that cluster answers an authenticated read | Refuse. The backup now lists the coordinators' URLs, so a copy with other addresses is refused too |
| `repository.url` differs from the backup's, and the operator has not passed `--other-repositories keep` | Rename `launcher.yaml`, `notifications.yaml` and `repositories/`, and print the new names |

A test therefore needs one edit, and the usual way to forget it is refused.

Closing the notifier with the fence's gate was not built. A test holds the fence of its copy, so the gate would be open. A replaced cluster and one whose remote is down would be silenced, and those are the notifications that an operator needs.

**What remains.** A restore into a new directory with the real URL is the documented way to replace a cluster that cannot be stopped, and looks the same as a careless test. A replaced cluster writes to the code host until its next read of the fence, within 10 s; the host has no conditional write that could prevent it.

**Cost.** One more field in a backup's metadata, which earlier releases ignore. After a real move of the repository, the operator passes the option or renames the files back.

**Tests.** `GitRestoreIT`: `restoreIsRefusedBesideTheRunningClusterAndWithoutAFurtherFence` and `restoreOnACopyDoesNotWriteToFurtherRepositories`.
