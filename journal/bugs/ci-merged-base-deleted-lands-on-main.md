# The backport of a deleted release branch landed on `main` if that branch had once been merged

A model found it as a tester. It is a variant of [ci-deleted-base-lands-on-main](ci-deleted-base-lands-on-main.md).

**Cause.** A label survives the retargeting of a stacked pull request, and any branch that had landed counted as a parent.

**Fix.** A branch that has a queue, or matches the pattern of one, is no parent. Its pull requests need a new label or approval.

**Limit.** A feature branch is still recognized by its name. If it gains commits after its landing and is deleted, and the mainline requires no approval, the label of its child can cover them (by reading).

**Test.** `ReconcilerTest.labelForTheBranchOfAQueueIsVoidAlthoughThatBranchHasLanded`.
