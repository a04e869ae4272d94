# A dependency's merge conflict stalled a change

Found by a model, as tester. It was deferred, and got no build or check.

**Cause.** The verdict counted that result as a failure, and its confirmation did not.

**Fix.** The planner ignores it, and the state machine discards it once the head has no dependencies. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `FailureTest.mergeConflictOfADependencyThatLandsIsNoEvidence`, which fails on 7c3a4259.
