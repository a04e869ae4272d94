# A wrong cluster time shifted freeze windows (narrowed)

Found by a model, by reading. A test reproduced a landing inside a window while the cluster's time lagged.

**Cause.** That time advances with the monotonic clock, and never follows a later correction of the wall clocks.

**Fix.** `FreezeGuard` also evaluates the windows at the leader's wall time, and pushes nothing if either time is inside one. `status` names the cause.

Still open: the end of a timed pause follows the cluster's time alone, as do simulated landings, and clocks that are all wrong cannot be detected without an outside clock.

**Cost.** A leader whose own clock is wrong also stops pushes during the shifted window.

**Test.** `FreezeGuardTest.windowOnTheLeadersClockStopsOrdinaryChangesAlthoughTheClustersTimeLags`.
