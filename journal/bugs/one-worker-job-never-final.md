# A change that lost every run of a job with one worker

Found by a model, from the code and the journal. An old statement said that it never fails. That did not repeat.

**Cause.** None: `LostBuilds.isTriedOnEnoughWorkers` already counts only the workers of the job.

**Fix.** None was needed.

**Cost.** None.

**Test.** `RequiredJobsPlanningTest.changeThatLosesEveryRunOfAJobWithOneWorkerFails`.
