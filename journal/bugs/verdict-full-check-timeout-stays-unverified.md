# One timeout left the mainline unverified

A second reader, a model, found this regression of the first fixes on real processes. The check of `*` was not repeated.

**Cause.** Only a new push restarted it.

**Fix.** It repeats with a doubling delay. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `WaitExitTest.checkOfAllTargetsIsRepeatedAfterATimeout`.
