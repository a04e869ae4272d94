# A pull request landed a revert that its approved diff did not show

A model found it as a tester, on Gitea 1.25.5.

**Cause.** The host's diff starts at the merge base S with the target branch. mergeq lands the diff from the change's own base, which includes queued and squashed commits. An inherited commit and its revert cancel out in the first diff only.

**Fix.** An approval counts only if the shown diff, applied to the own base, gives the head: the merge of the base and the head over S must be clean and have the head's tree. `ApprovedDiff` tests this for each tip that the target had since the approval. For the mainline, those come from committer times; for a parent's branch, from Gitea's push events or GitHub's reviews, and without evidence from all the parent's commits.

The test runs on the accepted change, so it needs no stored field, covers changes of earlier releases, and is repeated before landing with the current approvals. A refused head has one withdrawn attempt.

A model's review of the first version found three gaps. A landing's commit is older than its push, so the time of its verdict now decides for the last landing before the approval. The first parent of a push after `git pull` never was a tip, so a merge base must contain the landings that the branch has. And a parent that was opened empty on Gitea has no record of its tip, so its history starts at its first push.

A direct push can be much later than its committer time, and a fast-forward counted as shown whenever it happened. The tips now also include every one since the tip that the queue's event log had at the approval.
The queue records a direct push up to 30 s late, which would void the approval of a quick edit of its lines. On Gitea that is avoided where the pull request's push events list exactly its own commits.
With `merge=union`, the merge can keep a restored line without a conflict, so the lines of such files are compared too.

**Limits.** The mainline's tips depend on the coordinator's clock agreeing with the host's. Only committer times date the pushes from before the queue's oldest event. A child that edits its squashed parent's lines, and is approved against the default branch, must be rebased.

**Tests.** `ApprovedDiffTest`, `ReconcilerTest.approvalOfADiffThatHidesEditsIsVoidAndCausesOneAttempt` and `stackedApprovalIsComparedWithEachLaterTipOfTheParent`.

**Cost.** Two git commands for each approval of an ordinary pull request, once for each leader.
