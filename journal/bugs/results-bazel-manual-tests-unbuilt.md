# The Bazel recipe ignored `--build_manual_tests`

A model found it as a tester. A change deleted a file that a manual test needs, and landed.

**Cause.** A query on tags imitated the expansion of `//...`, and knew no options.

**Fix.** `bazel test --noanalyze //...` tells the expansion. A manual test in it is selected by its package's wildcard, because Bazel would run it if a pattern named it.
See [the recipes' evidence](../recipe-evidence.md).

**Cost.** With that option, a second expansion, and the other rules of that package.

**Test.** `BazelRecipeIT.buildsAndTestsWhatBazelSelectsForAllRules`, `RecipeDifferentialIT`.
