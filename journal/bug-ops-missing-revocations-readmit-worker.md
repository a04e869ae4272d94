# A missing `revoked-workers.yaml` admitted revoked workers

Found by a model, as tester. The file is optional, so a deleted one, or a dangling link, counted as empty.

**Fix.** A dangling link is unreadable. So is the absence of a file from which the process has read an entry. Both then follow [the rules of the users file](bug-ops-K8-unreadable-users-file.md).

**Test.** `RevocationsFileTest`.

**Cost.** A coordinator does not start beside a dangling link. A restart without the file still lifts the revocations, as an older copy of the file would.
