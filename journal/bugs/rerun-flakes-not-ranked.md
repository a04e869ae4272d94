# `mergeq tests` omitted a test that passed in its runner's own rerun

A model listed it from the manual's known limits.

**Cause.** A passed build replicated only the tests that failed in the end. The Bazel recipe kept only the last attempt, and the npm recipe ignored Jest's retries.

**Fix.** A passed build lists such tests as tolerated failures, and both recipes report them.

**Cost.** Such a test counts as a known flake, so a defect that breaks it may need more failed builds. Its target's pass is not reused. Uploads of a CI still omit it.

**Test.** `TestReportCollectorTest.passedBuildListsATestThatPassedOnlyInARerun`, `RecipeResultsIT.bazelExcusesOnlyQuarantinedFailures`.
