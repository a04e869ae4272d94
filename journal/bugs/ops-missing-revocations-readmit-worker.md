# A missing `revoked-workers.yaml` admitted revoked workers

Found by a model, as tester. The file is optional, so a deleted one, or a dangling link, counted as empty.

**Fix.** A dangling link is unreadable. So is the absence of a file from which the process has read an entry. Both then follow [the rules of the users file](ops-K8-unreadable-users-file.md).

A restart forgot that entry. So a coordinator now creates `has-revoked-workers` in its data directory, at its start or within a second of a first revocation, and does not start beside that marker without the file.
The commands that would replace or copy the missing file (`remove-worker`, `add-worker`, `rotate-token`, `add-coordinator`, `replace-coordinator`) refuse too, where they see the data directory.

| Option | Why not |
| --- | --- |
| Always require the file | Clusters that never revoked a worker have none |
| Keep every revocation that was ever read | An operator's edit of the file would be ignored silently |

**Tests.** `RevocationsFileTest`, `CoordinatorNodeTest.refusesToStartWithoutTheRevocationsThatItHasRead`, `ClusterCommandTest.deletedRevocationsAreNeitherReplacedNorOmittedFromANewCoordinator`.

**Cost.** A coordinator does not start beside a dangling link, or after the file's deletion. The file remains the only list: an older copy, or a new machine without it, lacks the later revocations.
