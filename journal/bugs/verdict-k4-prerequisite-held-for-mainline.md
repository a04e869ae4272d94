# A change failed while its prerequisite was held for the mainline

Found by a model, as tester. The prerequisite landed after the repair.

**Cause.** Only the holds of suspects were awaited, to avoid a deadlock with the fix.

**Fix.** Every hold is awaited, and retries break the deadlock. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `FailureCauseTest.changeWaitsForAPrerequisiteThatIsHeldForTheMainline`, which fails on 7c3a4259.
