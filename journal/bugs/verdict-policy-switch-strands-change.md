# A switch to best-first stranded a change

Found by a model, as tester. It had one of three required passes.

**Cause.** That policy took one pass for enough.

**Fix.** It counts the passes of each path. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `WaitExitTest.everyPolicyFundsThePassesThatAnotherHasRequired`, which fails on 7c3a4259.
