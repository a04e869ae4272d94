# A change that hangs got no verdict in the git fault test

A model ran `fault-tests/run git` on 98e4f8d1. `endless-0` had no verdict within 180 s, although five of its builds reached their timeout.

**Causes,** from the workers' and coordinators' logs:
- Two holds as a suspect each discarded a failure. Release 0.4 held a suspect before it had one.
- One build appears to have started just before the check. It confirmed nothing, and kept the confirming build from starting for a whole timeout.
- A quarantine discarded another failure. Builds that a lapsed lease aborts counted as errors of their worker, which may have contributed.

**Fix.** A suspect without dependencies is held for blocking only once. A young build from before the check is replaced if its change has timed out. A lapsed lease is no error of the worker.

**Tests.** `WaitExitTest.changeThatHangsIsHeldAsASuspectAtMostOnce` and `buildFromBeforeTheCheckDoesNotDelayTheVerdictOnAHang`. The fault test is unchanged, and then passed in its one run, with 194 faults. The new unit tests fail on 98e4f8d1.
