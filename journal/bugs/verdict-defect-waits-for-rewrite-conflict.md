# Defective changes waited for a rewrite conflict

A second reader, a model, found this regression of the first fixes on real processes. The mainline was healthy.

**Cause.** Every hold was awaited.

**Fix.** Only changes from before that hold wait for it. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `WaitExitTest.rewriteConflictDelaysNoLaterVerdictAndEndsAfterADay`.
