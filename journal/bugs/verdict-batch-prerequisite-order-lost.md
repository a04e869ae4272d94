# A hold made a change older than its prerequisite

Found by a model, as tester. A valid change of a batch failed.

**Cause.** Ties of the acceptance time were broken by a sequence that a release replaces.

**Fix.** The first sequence is stored. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `PrerequisiteTest.keepsTheOrderOfChangesThatWereAcceptedInOneMillisecond`, which fails on 7c3a4259.
