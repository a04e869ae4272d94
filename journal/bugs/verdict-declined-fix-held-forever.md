# A declined fix was held forever

A second reader, a model, found this regression of the first fixes on real processes. Its author was not told.

**Cause.** It waited for changes that were held for the breakage.

**Fix.** A change with a pass waits only for suspects, and so does a retried possible fix that does not merge. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `WaitExitTest.rejectedFixFailsAlthoughAnEarlierChangeIsHeld`.
