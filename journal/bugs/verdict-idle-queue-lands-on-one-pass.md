# A change that arrived without workers landed on one pass

Found by a model, as tester. The queue was idle.

**Cause.** The number of passes was computed once, for a capacity of 1.

**Fix.** It is computed when there is capacity. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `FailureCauseTest.changeThatArrivesWithoutCapacityNeedsThePassesOfAnIdleQueue`, which fails on 7c3a4259.
