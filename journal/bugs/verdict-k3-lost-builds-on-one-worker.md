# Lost builds on the only worker never failed a change

Found by a model, as tester. It and its dependent stayed pending.

**Cause.** The rule needed two workers.

**Fix.** Eight losses defer the failure. A passed check and further losses on every active worker confirm it. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `WaitExitTest.changeThatLosesEveryBuildFails`, which fails on 7c3a4259.
