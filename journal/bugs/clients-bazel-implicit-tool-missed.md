# The Bazel recipe missed a rule that `WORKSPACE` hands to a rule set

Found by a model, as a tester. `WORKSPACE` passed a linter to a generated repository, whose alias was the default of a private attribute. A stricter linter landed on its own target, and broke the mainline.

The recipe followed only explicit inputs into other repositories, and took each label in `WORKSPACE` for a file. It now follows implicit inputs too, except those of `@bazel_tools`,
and every rule depends on a rule that `WORKSPACE` or `MODULE.bazel` names.

**Cost.** The target command also fetches the repositories that the rules' private attributes name.

Test: `BazelRecipeIT.findsEdgesThatAreNoRuleInputs`.
