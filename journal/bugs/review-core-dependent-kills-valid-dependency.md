# A valid change failed for the crashes that its dependents caused

Found by a model, as second reader. A valid change with a test of 25 s preceded a change whose builds killed their worker. One more dependent arrived, and the valid change failed as `builds_lost` in 2 of 2 runs.
It was a regression of the [limit of five incidents](worker-crash-stops-speculation.md). By reading, the earlier limit had the same gap with more dependents.

**Cause.** The limit applied to each change alone, so every new dependent built on the stopped change and caused five more incidents.

**Fix.** `JobAdmission` also skips the dependents of a change that keeps losing builds. The valid change landed in 2 of 2 runs. No second reader has checked this fix.

**Test.** `WorkerCrashTest`.

**Cost.** Each planning round reads one counter of up to 1,000 changes. After five crashes, those dependents wait until that change has a pass or a verdict.
