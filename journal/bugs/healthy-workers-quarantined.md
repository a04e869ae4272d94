# Healthy workers were quarantined after an outage

A model found it in one of two replays of release 0.4. After the first fix, a replay of the same workload again quarantined one of four workers, 24 s after the outage.

**Cause.** When an outage ends, 800 builds start at once. Those of defective changes fail long before any can pass, so each worker begins with a streak of unrelated failures.
A trace showed that nearly each of those changes had failed on another worker too.

**Fix.** A failure that the same change repeats on another worker is explained by its defect. It counts toward the limit of 15, but not toward the limit of 5 (`WorkerMonitor.isQuarantineDue`).
The other worker must have passed since, or most workers must be failing, so that two broken workers do not explain each other's failures. No failure is dropped: each new one evaluates the whole streak.
An earlier fix stopped counting the builds from an outage that fail after its end.

The simulator, with its budget split over four workers, ran the reported workload on seeds 1 to 20:

| Rule | Quarantines after the outage | Others, nearly all at its start |
| --- | --- | --- |
| Before | 6 | 7 |
| A limit of 15 while no change passes and most workers fail | 5 | 5 |
| The fix | 0 | 0 |

**What failed.** The second row: builds from the outage still pass during the burst. Ignoring the failures that overtake a running build let a broken worker fail more than five builds,
and left 8 of 52 defective changes pending in `OutageRecognitionTest.manyDefectsAreNoOutageWhereBuildsNeverNameATarget`.

**What has no fix.** Five unrelated failures that no other worker repeats are also the results of a broken worker, which must be quarantined then. So are 15 of any kind. A check ends such a quarantine, and no change fails for it.

**Tests.** `WorkerMonitorTest.failuresThatAllWorkersRepeatCauseAQuarantineOnlyAfterFifteen`, `failuresThatAWorkingWorkerRepeatsAreNotAmongTheFive` and `twoBrokenWorkersDoNotExplainEachOthersFailures`.
