# The Bazel recipe missed edges through another repository or a `label_flag`

Found by a model, as a tester. The cause and the fix are in [bugs/field-npm-root-package-untested.md](field-npm-root-package-untested.md).

Test: `BazelRecipeIT.findsEdgesThatAreNoRuleInputs`.
