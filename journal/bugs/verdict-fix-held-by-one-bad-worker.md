# One bad worker held the fix

Found by a model, as tester. The hold cancelled its builds on the good worker.

**Cause.** Any two failures sufficed.

**Fix.** They must be on two workers, the hold waits for builds that run elsewhere, and repeated builds rotate through the workers. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `WaitExitTest.failuresOnOneWorkerDoNotHoldTheFix`, which fails on 7c3a4259.
