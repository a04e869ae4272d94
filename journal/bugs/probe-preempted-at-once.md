# A probe was funded and preempted in a loop

Seed 584 of `tools/simulate-faults --jobs` funded one probe 6,133 times, and left changes pending after an hour.

**Cause.** The probe had to include its change's stack parent, which was a suspect. A running probe was stopped if known suspects raised its hazard above that of its priors, which held from its start.
It was then funded again, and so kept the only slot of a job.

**Fix.** A probe is stopped only if its hazard has risen since it was funded. On seeds 50201 to 50212 at 240 changes an hour on 80 slots, the median p99 was 93.8 instead of 96.1 on `peak`, and 81.3 instead of 83.0 on `mixed`.

**Test.** `SimulationTest.probeIsNotFundedAndPreemptedInALoop` runs that seed, which fails without the fix.
