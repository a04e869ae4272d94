# A coverage threshold defeated the quarantine of a Jest test

A model found it as a tester of the fix of `results-jest-late-crash-excused`. The mainline counted as broken, whatever was quarantined.

**Cause.** The rerun without the quarantined test missed the threshold.

**Fix.** That rerun has no threshold. A third run has all tests, and a reporter that hides their failures, so its status is Jest's verdict on the coverage.

**Other options.** That run alone would not do, because `--reporters` replaces the project's reporters, which can fail a run.

**Cost.** A third run for each quarantined failure in such a workspace.

**Test.** `RecipeResultsIT.npmTakesTheCoverageFromARunWithTheQuarantinedTest`.
