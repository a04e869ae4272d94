# A quarantined test that always fails showed 0 consecutive failures

A model found it as a tester. A defect in another target reset the count.

**Cause.** A failed build omits the failures of its passed targets, and the ranking took each omission for a pass.

**Fix.** A run ends the series only if it lists all failures of the test's target.

**Cost.** None.

**Test.** `TestRoutesTest.failedBuildThatDoesNotListATestKeepsItsConsecutiveFailures`.
