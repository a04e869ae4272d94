# A retry overtook an earlier held change

A second reader, a model, found this regression of the first fixes on real processes. It landed right behind the fix.

**Cause.** Retries ignored a pending fix.

**Fix.** They wait while a repair is possible. [Exits from waits](waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `WaitExitTest.retryDoesNotOvertakeAnEarlierHeldChange`.
