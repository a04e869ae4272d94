# A branch on a reverted direct push landed without that content

A model listed this as a [limit](../lost-edits.md#limits).

**Cause.** `LostEditCheck` follows only landings. A pushed commit is part of the mainline, so a branch that builds on it looks like any branch that left the mainline before the revert.

**Fix, in part.** `RevertedPushCheck` refuses a submission whose first commit continues direct pushes of its own author, if the mainline names one of them as reverted and lacks its edits. The refusal has both commands.

The general case has no answer in the history. When a direct push breaks the mainline and is reverted, every branch that was started meanwhile has the same shape, and must land without it. So the branches of other authors, and changes that are pending at the revert, land as in git, on a tree that was built.

**Cost.** One `git log` for a submission whose mainline has gained a revert since its fork point.

**Tests.** `RevertedContentTest.refusesChildOfRevertedDirectPush`, which was expected to fail, and `landsBranchThatAnotherAuthorStartedAtARevertedDirectPush`.
