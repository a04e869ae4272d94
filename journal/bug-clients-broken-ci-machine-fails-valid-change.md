# One broken CI machine failed valid changes

Found by a model, as tester. With jobs that end after one build, and a third of them on a machine without a compiler, 2 of 14 valid changes failed.

**Cause.** Such a job never shows a pass, so `FailureConfirmation` trusted every job of the platform. A job's name also passed to the next machine, with its passes.

**Fix.** The failure of a job that has ended, or has not passed since the first failure, confirms a verdict only if the change has five failures.

**What has no fix.** Jobs do not identify their machine, so a broken one looks like a [flake](bug-k28-false-rejections.md). If a share p of the jobs start on it, about p^5 of the valid changes still fail.
Jobs that run several builds, as by default, pass the check and then confirm the failure themselves.

**Cost.** Where each job runs one build, a defective change takes up to three more builds.

**Test.** `HeldChangeTest.jobsThatNeverPassFailAChangeOnlyAfterFiveFailures`.
