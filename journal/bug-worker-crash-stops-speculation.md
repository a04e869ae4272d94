# A worker's crash stops the speculation of a change (open)

Found by a model, with `fault-tests/run dead-worker` on `abbdee61`. 2,064 paths ran elsewhere within 12.6 s, but 112 did not within 15 s, and 48 of those never. Over 2,000 slots were free. P1 to P6 held.
Release 0.4 passed, so this is a regression.

**Cause, by the log and by reading.** Since `40f41981`, `JobAdmission.admitsChange` refuses a change with dependencies once it has 8 lost builds, because a dependency may be what kills the workers.
The verdict counts overlapping losses once, but this limit counts each, and one crash can lose over 8 builds of a change. All 28 affected changes had lost builds in an earlier kill, and none of the 659 without such a loss was affected.
One of the 28 had a deferred failure instead, which the scenario's exemption does not cover.

**Tried.** Counting overlapping losses once. A change retains only its latest 32 inconclusive builds, so with five lost builds per crash it then never reached the limit, and could kill workers without end.
That is worse than the delay, and was not kept. A count of incidents in the replicated state would work, and was not built.

**Test.** `LostBuildTest.twoIncidentsDoNotStopTheBuildsOfADependentChange` is marked as expected to fail.
