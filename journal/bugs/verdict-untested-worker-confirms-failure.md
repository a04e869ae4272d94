# Broken workers failed a valid change after a drain

Found by a model, as tester. None of its failures was on a worker that had passed a build.

**Cause.** Every worker was trusted once the check's worker was inactive.

**Fix.** That applies only between CI jobs. Otherwise a new check runs first. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `FailureCauseTest.workersThatNeverPassedDoNotConfirmAFailure`, which fails on 7c3a4259.
