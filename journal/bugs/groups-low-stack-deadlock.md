# Changes of low priority deadlocked

Found by a model, as a tester. Eight changes stayed pending, and no build ran.

**Cause.** The children of a held root counted as active, so the deferred changes that the root awaited were never admitted.

**Fix.** Only changes that can be built count. See [the policy](../progress-in-the-policy.md).

**Cost.** None that was measured.

**Test.** `SmallFarmProgressTest.stackOfLowPriorityWithADefectiveRootAdmitsTheChangesThatItAwaits`.
