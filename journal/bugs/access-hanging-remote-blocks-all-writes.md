# One hanging remote blocked the writes of every repository

Found by a model, as a tester, on real processes. 300 submissions to a pattern's new branch took all 256 permits, and got a 400 that is not repeated.

**Cause.** The discovery of the queue waited 20 s with a write permit, and reused the errors of `queue add`.

**Fix.** `WaitLimit` bounds those waits, and a failure is 503. See [queue-identity.md](../queue-identity.md).

**Cost.** Over 64 concurrent first submissions to one repository get `in_progress`.

**Test.** `WaitLimitTest`, `QueueSupervisorTest.submissionToANewBranchOfAnUnreachableRemoteIsRetryable`.
