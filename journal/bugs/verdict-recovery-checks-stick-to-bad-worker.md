# Every recovery check ran on a bad worker

Found by a model, as tester. A repaired mainline stayed `broken`.

**Cause.** Only the healthy workers had failures on record.

**Fix.** Recovery checks avoid every worker that has failed one, until all have. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `WaitExitTest.recoveryChecksVisitEveryWorker`, which fails on 7c3a4259.
