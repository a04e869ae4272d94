# The Bazel recipe never ran a rule with `#` in its name

A model found it as a tester. A change that broke the test `cart#unit` landed.

**Cause.** Bazel drops the text after `#` in a file of patterns, and the status for no tests counted as a pass.

**Fix.** Such a rule is selected by a wildcard. If Bazel's events lack the result of any selected target, the recipe builds `//...`. See [the recipes'
evidence](../recipe-evidence.md).

**Cost.** The rule's whole package is built.

**Test.** `BazelRecipeIT.buildsAndTestsWhatBazelSelectsForAllRules`, `RecipeDifferentialIT`.
