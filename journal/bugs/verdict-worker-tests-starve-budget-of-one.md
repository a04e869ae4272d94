# Tests of quarantined workers took the only slot

Found by a model, as tester. A valid change got no build.

**Cause.** Each worker's backoff expired during the other's test.

**Fix.** After a failed check, repeated checks leave the last slot to changes for a second. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `WaitExitTest.testsOfQuarantinedWorkersLeaveTheOnlySlotToChanges`, which fails on 7c3a4259.
