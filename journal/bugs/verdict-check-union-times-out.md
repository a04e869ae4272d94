# A check of many targets timed out forever

Found by a model, as tester. A healthy mainline stayed `broken`.

**Cause.** Checks were unbounded unions, and only one check of all targets cleared a fault or a push.

**Fix.** A timeout lowers the size of checks, and passed parts add up. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `WaitExitTest.checkThatExceedsTheTimeoutIsSplit`, which fails on 7c3a4259.
