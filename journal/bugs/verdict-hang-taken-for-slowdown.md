# A change that hung was held for 24 hours on a healthy mainline

A second reader, a model, suspected this regression of [the rule for slowdowns](verdict-split-check-fails-valid-change.md), and saw verdicts take 60 s and 85 s with timeouts of 10 s and 15 s. The tests show the hold in virtual time.

**Cause.** A timeout counted as a possible slowdown whenever only parts of its targets had passed checks. Checks are also split if other checks cover some targets, or if an unrelated timeout has lowered their size.

**Fix.** A timeout of several targets gets a check of exactly those, unless a check of some of them has timed out since (`SlowdownMonitor.needsUnsplitCheck`). The change is neither held nor failed before it ends.
If it passes, the state machine ignores the parts, and the next timeout fails the change. Above the size limit it waits for the parts, because a mainline that hangs would otherwise take one timeout for each change.

**Cost.** Timeouts of several changes no longer share a check.

**Tests.** `HeldChangeTest.changeThatHangsFailsAlthoughChecksAreSplit` and `changeThatHangsFailsAlthoughOtherChecksCoverSomeOfItsTargets`.
