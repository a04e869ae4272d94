# One broken CI machine failed valid changes

Found by a model, as tester. With jobs that end after one build, and a third of them on a machine without a compiler, 2 of 14 valid changes failed.

**Cause.** Such a job never shows a pass, so `FailureConfirmation` trusted every job of the platform. A job's name also passed to the next machine, with its passes.

**First fix.** The failure of a job that had ended, or had not passed since the first failure, confirmed a verdict only if the change had five failures.
Jobs do not identify their machine, so if a share p of them starts on a broken one, about p^5 of the valid changes still failed.

**Fix.** The confirming job passes the check itself. While a change's failure is deferred, a job without a later pass gets the targets of the check with its build.
After a failure it builds them on the mainline, in the same slot, and its report says whether they passed. In a queue with a repository, no other failure of such a job confirms a verdict.

| Option | Problem |
| --- | --- |
| Keep the job that ran the check alive for the confirming build | It races with the job's limits, and the check may serve many changes |
| Check after every failure of a new job | Each first failure would be known one build later |
| Report the failure as cancelled if the check fails | The failures that reveal a newly broken mainline would be hidden |
| Check the build's own targets | They may not fit into the timeout, or include an unrelated broken one |

A build can end its job, so losses still count without a check. A loss is reported as cancelled if the check fails. Simulated builds keep the rule of five failures.

**Result.** With real jobs that run one build each, and the first seven builds of a valid change on a broken machine, release 0.5 fails it after five. It now lands.

**Cost.** A confirming build on a new job holds its slot for a second build. A job of release 0.5 confirms a failure only after it has passed a build.

**Tests.** `HeldChangeTest.jobInARepositoryConfirmsAFailureOnlyIfItPassesTheCheckItself`, `AddedDependenciesTest.ciJobWithoutAPassGetsTheCheckOfADeferredFailure` and
`CommandBuildExecutorTest.failureStatesWhetherTheSameMachinePassesTheRequestedCheck`.
