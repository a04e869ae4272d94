# A failure without a prerequisite counted after it landed

Found by a model, as tester. A valid change failed on a broken mainline.

**Cause.** A refuted failure and its old check were the first two results of a verdict.

**Fix.** A refuted failure starts no verdict. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `FailureTest.checkAfterAFailureWithoutALandedDependencyConfirmsNothing`, which fails on 7c3a4259.
