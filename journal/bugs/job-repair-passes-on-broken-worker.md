# A worker on which one job was broken let a change replace that job

A model listed it from the limits of [the repair of jobs](builds-known-k23-fix-of-jobs-cannot-land.md).

**Cause.** Two failures without the change, both on the build's own worker, showed that the job "can never pass".

**Fix.** The request of a run says whether the worker may use the change's version of the job (`JobRepairPolicy`). It may if the mainline has a fault and a check has failed that job on
another worker, or if no other worker has the job. A CI job never counts as the only worker. Otherwise such a build is lost, so it runs again and leads to a check.

| Option | Result |
| --- | --- |
| Count the forbidden repair as a failure | Built first. The repair was held and retried after 30 s, and the script of a failing job took 45 and 47 s, against 15 and 18 s now |
| Require a confirmed breakage | One check and three failed builds could declare one, all on the broken worker |
| Count the change's own failure on another worker | A job that guards `jobs.yaml` fails it on the healthy worker |

**Cost.** A new field of the request. A worker or a coordinator of release 0.6 behaves as before.

**Limit.** If a job is broken on two workers, or on its only one, nothing tells that from a job that can never pass.

**Tests.** `AddedDependenciesTest.jobIsRepairedOnlyIfTheMainlineHasFailedItOnAnotherWorker`, `JobRepairTest.jobThatFailsOnlyOnThisWorkerCannotBeReplaced`.
