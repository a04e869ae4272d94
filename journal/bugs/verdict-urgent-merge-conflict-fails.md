# An urgent change failed to merge without a change that it overtook

Found by a model, as tester. It failed instead of moving back.

**Cause.** Only `build_failed` asked for missing prerequisites.

**Fix.** Every failure but `parent_not_landed` does. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `PrerequisiteTest.mergeConflictDoesNotCountWhileAnEarlierChangeIsMissing`, which fails on 7c3a4259.
