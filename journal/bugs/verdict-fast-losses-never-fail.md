# A change that lost its builds early was rebuilt forever

Found by a model, as tester. It was pending after 93 losses.

**Cause.** A loss counted only if another build finished meanwhile, and the others evicted the counted ones.

**Fix.** Eight losses defer the failure. A passed check and further losses on every active worker confirm it. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `WaitExitTest.changeThatLosesEveryBuildFails`, which fails on 7c3a4259.
