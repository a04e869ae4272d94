# A check that moved made its first worker trusted

Found by a model, as tester. A valid change failed there.

**Cause.** A passed check kept the worker of its funding.

**Fix.** It stores the worker that passed it. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `RequiredJobsTest.passedCheckNamesTheWorkerThatFinishedIt`, which fails on 7c3a4259.
