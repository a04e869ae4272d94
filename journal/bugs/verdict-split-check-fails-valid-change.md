# A valid change failed for a timeout that the mainline had too

A second reader, a model, found this regression of the first fixes on real processes. A service was slow for 60 s.

**Cause.** Passes of the parts counted as a pass of the whole.

**Fix.** Such timeouts must last for three timeouts and 2 minutes. After that, the change is held and retried for 24 hours if earlier passes show that its build can fit:
one of as many targets, or passes of its targets that together took less than the timeout (`SlowdownMonitor`). Otherwise it fails with a message that names the remedy.

**What has no fix.** Without an earlier pass, a slowdown and a build that is too large give the same results for as long as the slowdown lasts, and the second must become final.
Holding both for 24 hours was rejected: each retry of a build that is too large keeps its dependents waiting for three timeouts, which would be most of that day.
`HeldChangeTest.slowdownOfTargetsThatWereNeverBuiltFailsNoChange` is expected to fail.

The passes are in memory, so a coordinator that starts from a snapshot assumes for 24 hours that every build has fit (`HeldChangeTest.slowdownAfterARestartOfTheLeaderFailsNoChange`). The start of a hold's 24 hours is replicated.

**Tests.** `WaitExitTest.timeoutThatTheMainlineHasTooCountsOnlyIfItLasts`, `HeldChangeTest.changeWhoseTargetsOnceFitIntoTheTimeoutIsHeldDuringASlowdown`. The new unit tests fail on 98e4f8d1.
