# The Bazel recipe skipped a rule whose name is not ASCII

Found by a model, as a tester. The cause and the fix are in [bug-field-npm-root-package-untested.md](bug-field-npm-root-package-untested.md).

Test: `BazelRecipeIT.findsEdgesThatAreNoRuleInputs`.
