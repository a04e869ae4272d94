# A pull request landed a revert that its approved diff did not show

A model found it as a tester, on Gitea 1.25.5.

**Cause.** The host's diff starts at the merge base S with the target branch. mergeq lands the diff from the change's own base, which includes queued and squashed commits. An inherited commit and its revert cancel out in the first diff only.

**Fix.** An approval counts only if the shown diff, applied to the own base, gives the head: the merge of the base and the head over S must be clean and have the head's tree. `ApprovedDiff` tests this for each tip that the target had since the approval. For the mainline, those come from committer times; for a parent's branch, from Gitea's push events or GitHub's reviews, and without evidence from all the parent's commits.

The test runs on the accepted change, so it needs no stored field, covers changes of earlier releases, and is repeated before landing with the current approvals. A refused head has one withdrawn attempt.

**Limits.** The mainline's tips depend on the coordinator's clock agreeing with the host's. A commit that is pushed directly after the approval, with an earlier committer time, counts as shown. A child that edits its squashed parent's lines, and is approved against the default branch, must be rebased.

**Tests.** `ApprovedDiffTest`, `ReconcilerTest.approvalOfADiffThatHidesEditsIsVoidAndCausesOneAttempt` and `stackedApprovalIsComparedWithEachLaterTipOfTheParent`.

**Cost.** Two git commands for each approval of an ordinary pull request, once for each leader.
