# One change that lost its builds stopped a queue with one slot

Found by a model, as tester. An unrelated change got no build.

**Cause.** No other build could finish meanwhile, so no loss counted.

**Fix.** Eight losses defer the failure. A passed check and further losses on every active worker confirm it. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `WaitExitTest.changeThatLosesEveryBuildFails`, which fails on 7c3a4259.
