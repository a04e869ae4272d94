# A branch inside a pending change failed at once

[real-remotes.md](../real-remotes.md) admitted it. A branch whose commits were all in a pending change failed as `empty_diff`, even if
that change never landed.

**Cause.** The verdict assumed the outcome of another change. Any other conflict or repeated diff waits for that outcome.

**Fix.** `BranchStack` analyzes the branch as if its *containers* did not exist, and `ContainedChanges` holds it as `contained`. It
fails as `empty_diff` in the transition that lands a container, and is released once all have failed or were cancelled. Meanwhile later
branches are stacked on the container, so no build applies a commit twice. A change that supersedes the container, and still has the branch, becomes its container.
Stacking it on the released branch was the first version: a second model found that two unrelated branches then blocked every fix of their container.

A second branch at the very commit of a pending change still fails at once. It is a duplicate, which would fail for the same cause
and undo a cancellation.

| Option | Result |
| --- | --- |
| Queue it behind the container | Its builds apply the commits twice, which [can duplicate content](../landed-content.md). If it is urgent, it lands first and the container fails |
| Mark it landed with the container | The mainline has no commit with its id, and scripts rely on `empty_diff` |
| Stack it on the container | It fails as `parent_not_landed`, and still does not land |

**Cost.** A new hold reason, and two fields of `SubmitBranch`, under rules version 4. Before that version the branch fails as it did.
The API reports no `hold_reason` for it, because clients of release 0.4 refuse unknown values. `mergeq submit` now succeeds for such a branch, which may land after its container is cancelled.

A contained change can be [retried while its containers are held](verdict-contained-fix-never-lands.md).

**Test.** `ContainedBranchTest`.
