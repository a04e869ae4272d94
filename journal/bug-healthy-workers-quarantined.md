# Healthy workers are quarantined after an outage (open)

A model found it in one of two replays of release 0.4. After the first fix, a replay of the same workload again quarantined one of four workers, 24 s after the outage. A check reinstated it 19 s later, and no valid change failed.

**Cause.** When an outage ends, 800 builds start at once. Those of defective changes fail long before any can pass, so each worker begins with a streak of unrelated failures.

**Fixed.** The first guess was real too: builds from the outage that failed after its end counted against their workers (`WorkerMonitorTest.buildsThatAnOutageFailsAfterItsEndCauseNoQuarantine`).

**What failed.** Ignoring a failure while an earlier build still runs on its worker, and no build since that one has passed anywhere.

- Alone, it left 8 of 52 defective changes pending in `OutageRecognitionTest.manyDefectsAreNoOutageWhereBuildsNeverNameATarget`. They were built again together, and each round quarantined a worker and discarded their failures.
  By reading, nothing bounds that cycle today either, but ten attempts in virtual time did not show it.
- With a limit of two such discards for each change, the unit tests passed. A second reader rejected it, because a broken worker could then fail more than the promised five builds before its quarantine.

**Test.** `WorkerMonitorTest.earlyFailuresOfABurstCauseNoQuarantine` is expected to fail.
