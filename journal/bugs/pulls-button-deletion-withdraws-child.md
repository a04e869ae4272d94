# Gitea's merge button withdrew a queued child when it deleted the branch

A model suspected it from the code. The button retargets the children in its user's name.
On Gitea 1.25.5, the middle of a stack of three then needed a new approval, and the top failed. With the fix both landed, after a merge, a squash and a rebase.

**Cause.** Gitea deletes the record of pushes when the base changes, so a user's change of the base counted as a possible force-push. That withdrew the queued child, and voided its approval.

**Fix.** Only a recorded force-push or a reopening withdraws a change, as on GitHub. The approvals of queued changes were verified against the record before its deletion.
An approval that is verified later still fails on the gap. A record that is late at the verification and deleted before the next read equals a lost one, which is [a known limit](pulls-k5-empty-approval-lands.md#what-stays-open).

**Tests.** `ReconcilerTest.queuedChildKeepsItsApprovalIfTheMergeButtonRetargetsIt`, `GiteaTimelineTest.newBaseRestartsTheHistoryAndMayHideARewriteUnlessMergeqSetIt`.
