# A short outage failed a change whose builds were running

Found by a model, as tester. Both failures were from the same 1.5 s.

**Cause.** Only start times were compared.

**Fix.** A check must not pass before the failure ends, and a pass must have run between the ends of two failures. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `FailureTest.failuresThatOneOutageEndedAfterTheCheckDoNotFailTheChange`, which fails on 7c3a4259.
