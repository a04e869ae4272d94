# Dead workers were called outdated

Found by a model, as a tester. `JobWorkerCheck` named release 0.4 whenever a job without labels had no worker. It now does so only if an older worker is active.

Test: `ExplanationRoutesTest.doesNotCallAbsentWorkersOutdated`.
