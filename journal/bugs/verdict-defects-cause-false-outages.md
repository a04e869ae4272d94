# Defective changes caused one outage after another

Found by a model, as tester. Twelve got no verdict in 15 build durations.

**Cause.** Their failures were discarded without limit, and were evidence of the next outage.

**Fix.** While no check fails, a change has two discards, and is no evidence after them. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `WaitExitTest.defectsThatNameNoTargetAreNoLastingOutage`, which fails on 7c3a4259.
