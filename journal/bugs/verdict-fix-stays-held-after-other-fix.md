# A fix stayed held after the target that failed it was repaired

Found by a model, as tester. The mainline stayed broken.

**Cause.** The release compared the breakage with all targets of the change.

**Fix.** A change that failed only on repaired targets is retried at once, and any other after a backoff. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `WaitExitTest.fixReturnsOnceTheTargetOnWhichItFailedIsRepaired`, which fails on 7c3a4259.
