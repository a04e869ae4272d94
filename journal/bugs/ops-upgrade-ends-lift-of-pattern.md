# The upgrade froze a queue whose freezes were all lifted

Found by a model, as a tester, on real processes. It was a regression of the fix of ops-own-window-hides-pattern-window, and was never released.

**Cause.** Rules version 5 dropped the pattern's lift of a hidden window.

**Fix.** The upgrade copies it.

**Cost.** None.

**Test.** `FreezeTest.upgradeAppliesAHiddenWindowOfThePatternWithItsLift`.
