# The Bazel recipe missed a toolchain's implementation

Found by a model, as a tester. The cause and the fix are in [bugs/field-npm-root-package-untested.md](field-npm-root-package-untested.md).

Test: `BazelRecipeIT.findsEdgesThatAreNoRuleInputs`.
