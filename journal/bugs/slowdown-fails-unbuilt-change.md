# A long slowdown fails a valid change whose build has never fit into the timeout (open)

A model listed it from the limits of [an earlier fix](verdict-split-check-fails-valid-change.md).

**Cause.** Such a change times out, the mainline does too on the same targets, and their parts pass. A build that is too large gives the same results for as long as the slowdown lasts, and must become final.
So every rule fails a valid change in some slowdown, and only the bound can be chosen. It is three timeouts and 2 minutes.

**Tried.** Holding every such change for 24 hours, as one is held whose build has once fit. The change of `HeldChangeTest.slowdownOfTargetsThatWereNeverBuiltFailsNoChange`, which is expected to fail, then landed.
But a build that is too large got no verdict for a day, and each hourly retry keeps its dependents waiting for three timeouts. `WaitExitTest.checkThatExceedsTheTimeoutIsSplit` and
`timeoutThatTheMainlineHasTooCountsOnlyIfItLasts` failed. The first requires that verdict within 15 timeouts, and the slowdown above lasts longer, so no bound satisfies both.

The verdict is kept. It is true of the farm at that time, names the remedy, and a new submission undoes it.
