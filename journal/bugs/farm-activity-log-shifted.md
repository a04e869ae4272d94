# A pause at a worker's start made `verify` report P3

**Found** by a model, in [a replay on 800 workers](../real-git-farm.md). `verify` reported that a build ran after the release of its slot, because another had started 182 ms before its own funding.
The machines' clocks differed by 64 ms, but 100 workers were 20 to 193 ms behind the others on their machine, and none was ahead by more than 3 ms.

**Cause.** The activity log reads the wall clock and the loop's clock once, and uses their difference for every record. With 25 workers starting on one core, some lost the core between the two reads.

**Fix.** It takes the largest of five samples, since a pause can only lower one. The replay was not repeated.

**Test.** `DataDirectoryTest.pauseBetweenTheFirstClockReadsDoesNotShiftTheRecords`.
