# A valid change failed for a timeout that the mainline had too

A second reader, a model, found this regression of the first fixes on real processes. A service was slow for 60 s.

**Cause.** Passes of the parts counted as a pass of the whole.

**Fix.** Such timeouts must last for three timeouts and 2 minutes. A longer slowdown still fails the change; otherwise a build that is too large would never be final. [Exits from waits](waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `WaitExitTest.timeoutThatTheMainlineHasTooCountsOnlyIfItLasts`.
