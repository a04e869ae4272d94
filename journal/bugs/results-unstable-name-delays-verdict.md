# A defect needed 24 failed builds if the name of its test varied

Found by a model, as a tester. A random parameter in the name made each failure a first flake.

**Cause.** `FlakeRule` counted the failures of each name.

**Fix.** It also counts those of the target, against the rate at which any of its tests may flake: 20%, combined with the rates of its known flaky tests.

**Cost.** Six failures in a row of different tests without a history now suffice.

**Test.** `FailureAssessorTest.testWhoseNameVariesNeedsNoMoreFailuresThanAKnownFlakyOne`.
