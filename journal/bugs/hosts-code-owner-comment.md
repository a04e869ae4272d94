# A code owner's comment counted as an approval

A model found it as a tester, against a mock of GitHub. No real GitHub was available.

**Cause.** The absence of a review request was taken for an approval. Any review or a removal ends a request, and neither it nor `reviewDecision` names a commit.

**Fix.** mergeq reads `CODEOWNERS` from the mainline, and requires for each modified path that one owner has approved the head. The paths come from git: the host's diff before a submission, and the change's own diff afterwards. Teams are resolved through the membership API. For an address, a hidden team, a user who cannot write or the author, `reviewDecision` stands in, but only if every approval on GitHub is a counted one.

Gitea has the same gap: it ends a request at the first approval. With *Block merge on official review requests*, a requested user who has approved must now approve the head.

**Rejected.** Review requests from the timeline do not say which are of code owners, nor which owners are alternatives.

**Tests.** `CodeOwnersTest`, `ReconcilerTest.codeOwnerMustApproveTheLatestCommit`, `GitHubClientIT.codeOwnerNeedsPositiveEvidence`, `GiteaClientIT.requestedReviewerMustApproveTheLatestCommit`.

**Cost.** One fetch for each head that has met the other rules. Teams need the App's permission for members unless GitHub gives a decision.
