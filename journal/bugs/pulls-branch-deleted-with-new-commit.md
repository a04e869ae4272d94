# A branch was deleted with a commit that did not land

A model found it as a tester, on Gitea 1.25.5.

**Cause.** The branch was read before the merge was marked, and then deleted unconditionally.

**Fix.** Its use is read after the merge, and again after any retargeting. The deletion is a compare-and-swap on the landed commit: `git push --force-with-lease`, or on GitHub the mutation `updateRefs`, because a push for each branch would exceed GitHub's 6 pushes a minute. If the mutation confirms nothing, git decides. A branch that has moved gets a comment. GitHub's head is compared before a squashed pull request is closed.

A pull request that is opened between the last read and the deletion can still lose its branch. No host offers a deletion that is conditional on that, and every commit of the branch has landed.

**Tests.** `BranchRemoverTest`, `GitHubClientIT.branchIsDeletedOnlyAtTheExpectedCommit`, `ReconcilerTest.branchThatMovesDuringTheMergeIsKeptWithAComment` and `childThatIsOpenedDuringTheMergeIsRetargeted`.

**Cost.** A second read of the branch's use, and on Gitea a push for each deletion.
