# An outage or a resubmitted container let the later of two conflicting changes win

Found by a model, as tester. This is also the account of `verdict-contained-branch-loses-order`.

**Cause.** A release appended the change to the queue, behind the later changes that had not been held.

**Fix.** [Returning to the order of acceptance](../order-of-acceptance.md).

**Tests.** `QueueOrderTest`, `FailureIsolationTest.landsTheRequeuedChangeFirstAfterAFreeze`.
