# Three suspects shared one probe forever

Seed 4544 of `tools/simulate-faults` left changes pending after an hour. One probe of three queued changes on one target had failed 193 times.

**Cause.** Each had a third of the blame, which is too little for a probe of its own, and a failure of all three does not shift it. The limit of eight failures in a row, after which a change is built alone,
applied only to changes outside the queue.

**Fix.** After that many failures a change shares no probe, wherever it is. A lower limit would end such a repetition sooner, but was not measured.

**Test.** `SimulationTest.suspectsThatKeepFailingTogetherGetTheirVerdicts` runs that seed, which fails without the fix.
