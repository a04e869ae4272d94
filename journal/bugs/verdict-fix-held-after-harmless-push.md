# A harmless push held the fix of a broken mainline

Found by a model, as tester. The fix stayed `mainline_broken` without a failed build.

**Cause.** Any unverified push on the targets counted as the cause, even one after the fault.

**Fix.** Only a push before the first failed check holds earlier changes, and held changes are retried. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `WaitExitTest.pushAfterTheBreakageDoesNotHoldTheFix`, which fails on 7c3a4259.
