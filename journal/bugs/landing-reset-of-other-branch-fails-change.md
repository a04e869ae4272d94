# Resetting a branch on which a change had landed by mistake failed that change elsewhere

A model, as tester, found this regression of [the shared records of force-pushes](force-push-binds-only-own-queue.md), with merge commits.

**Cause.** The unchanged branch of a removed landing was exempt from that landing's record, but a merge commit also removes the branch's own commits, which have records of their own.

**Fix.** `OtherQueues.selectRemovals` also exempts the commits that such a landing lists.

**Cost.** None.

**Test.** `RevertedContentTest.landsUnchangedBranchWhoseMergeCommitWasRemovedFromAnotherBranch`.
