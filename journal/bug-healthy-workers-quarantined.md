# Healthy workers were quarantined after an outage

A model found it while testing or measuring release 0.4. It showed in one of two replays, which were not repeated.

**Cause.** Probably this one, which the test shows: builds from the outage that failed after its end counted against their workers.

**Fix.** They no longer count. [Exits from waits](waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `WorkerMonitorTest.buildsThatAnOutageFailsAfterItsEndCauseNoQuarantine`, which fails on 7c3a4259.
