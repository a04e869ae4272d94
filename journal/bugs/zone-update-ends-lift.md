# An update of time zone data ended `freeze lift`

Found by a model, by reading. A test reproduced it.

**Cause.** The leader sends the same command as an operator who sets the window again.

**Fix.** That command keeps the lifts if its actor is the schedule.

**Cost.** It applies from rules version 6, so not while a coordinator of release 0.6 runs.

**Test.** `FreezeTest.updateOfZoneDataKeepsTheLifts`.
