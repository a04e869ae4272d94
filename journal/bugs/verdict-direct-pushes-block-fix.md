# Pushes to another target kept the fix of the mainline from landing

Found by a model, as tester. With one direct push during each check, a failing change was never held, and the fix waited behind it.

**Cause.** A push after the latest failed check may be the repair, so it postponed the breakage and all holds, whichever target of the fault it affected.

**Fix.** It postpones only the holds of the changes on its own targets, and the breakage only if it affects every failed target (`MainlineMonitor`).
With required jobs, each push was also joined to the breaking one, and so seemed to affect its targets. From rules version 4 on, a running check of one job keeps them apart too.

**Tests.** `WaitExitTest.pushesToAnotherTargetDoNotKeepTheFixBehindAFailingChange`, `RequiredJobsPlanningTest.pushesToAnotherTargetPostponeNoBreakage`.
