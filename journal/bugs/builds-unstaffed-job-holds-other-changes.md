# A job without a worker held changes that did not need it

Found by a model, as tester. A change stayed held after a force-push.

**Cause.** One check covered all unverified pushes, and needed that job.

**Fix.** Checks omit such targets, a stalled check blocks no other, and passed parts add up. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `RequiredJobsPlanningTest.jobWithoutAWorkerDelaysNoCheckOfOtherTargets`, which fails on 7c3a4259.
