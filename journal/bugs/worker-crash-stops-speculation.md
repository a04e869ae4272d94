# A worker's crash stopped the speculation of a change

Found by a model, with `fault-tests/run dead-worker` on `abbdee61`. 112 paths did not run elsewhere within 15 s, and 48 of those never, although over 2,000 slots were free. P1 to P6 held.
On 8 cores each, `831a755b` missed 118 paths and release 0.4 none, so this was a regression.

**Cause.** Since `40f41981`, `JobAdmission.admitsChange` refused a change with dependencies once it had 8 lost builds, because a dependency may be what kills the workers.
The verdict counts overlapping losses once, but this limit counted each, and one crash can lose over 8 builds of a change.

**Tried.** Counting the incidents among the retained builds. A change retains only its latest 32 inconclusive builds, so with five lost builds per crash it never reached the limit, and could kill workers without end.

**Fix.** A change also counts its incidents as they happen, and stops speculating only after five. The verdict of another change needs three more, so [its dependents stop too](review-core-dependent-kills-valid-dependency.md). Only planners read the count, so it is in no snapshot, and no command's result changes.

**Test.** `LostBuildTest.speculationStopsAfterFiveIncidentsHoweverManyBuildsEachLoses`.

**Cost.** A change that kills its workers can do so five times before it waits for its dependencies. A coordinator that loads a snapshot knows only the retained builds, and may allow more.

## The scenario can report a path that awaits a confirmation

With the final code, one run passed: 2,499 paths ran elsewhere within 10.3 s. In one run with the first fix, on 10 cores, 2,155 paths ran elsewhere within 10.7 s, and the check reported one. Its change had failed five builds, and its failure had been deferred 43 s before the kill. The confirming build ran on a live worker throughout, and decided it.
The manual exempts such a change. The check does so only if the verdict cites a failure from before the cancellation, and this verdict cited the confirming build.
The check is unchanged, because a wider exemption would be less strict. The scenario can therefore **still fail**.
