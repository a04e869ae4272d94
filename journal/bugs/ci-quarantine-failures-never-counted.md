# On the team's CI, a quarantined test that always fails shows 0 consecutive failures

**Found by** a model that tested real processes.

**Trigger:** plain use. A test is quarantined and fails in every run. The pipeline uploads its reports with `mergeq ci upload`, and passes, as the manual asks.

**Expected:** 6 consecutive failures after 6 runs, and the test in `mergeq tests`, as with a worker that writes the same reports.

**Got:** 0, and "No flaky test was reported". The upload prints "failures 0". The operator takes the test for healthy, and the mainline breaks when the quarantine ends. Posting the XML file to `/v1/builds/ID/test-reports` also gave 0.

**Repeated:** 2 of 2. **Control** (a worker): 6 consecutive failures.

**Cause:** `BuildTestRoutes.addReports` replicates no failure of a passed target (`removePassedTargets`). `BuildManager.finishRun` removes the other uploaded failures when the run passes. `TrackedRun.createResult` reports a pass without test results, so `TestRuns.of` sees a run without failures. This differs from `results-quarantine-count-resets`: no failure of a passed run is ever counted.

**Fix.** The command `RecordCiUpload` stores an upload's failures in its run, where they are no evidence. If the run passes, they become the tolerated failures of its report, as on a worker.
Reading the stored reports at the run's end needed no command, but would have delayed every pass by a request to the other coordinators.

**Cost.** A command of rules version 6, one log entry for each upload with a failure, and up to 32 tests in each open run.

**Test.** `CiRunRoutesTest.passedRunKeepsItsUploadedFailuresAsTolerated`.
