# The backport of a deleted release branch landed on `main` if that branch had once been merged

A model found it as a tester. It is a variant of [ci-deleted-base-lands-on-main](ci-deleted-base-lands-on-main.md).

**Cause.** A label survives the retargeting of a stacked pull request, and any branch that had landed counted as a parent.

**Fix.** A branch that has a queue, or matches the pattern of one, is no parent. Its pull requests need a new label or approval.

A feature branch was still recognized by its name alone. If it gained commits after its landing and was then deleted, the label of its child covered them (by reading).
A label now survives the change of the base only if it precedes the parent's landing. While a landed branch has no further commit, mergeq retargets a labelled child itself, which keeps the label.

**Cost.** A child that is labelled after its parent's landing, and that the host retargets before mergeq does, needs its label again unless it has an approval.

**Tests.** `ReconcilerTest.labelForTheBranchOfAQueueIsVoidAlthoughThatBranchHasLanded`, `labelForAFeatureBranchIsVoidIfThatBranchHadAlreadyLanded`.
