# The npm recipe dropped a `file:` dependency inside a workspace

Found by a model, as a tester. The cause and the fix are in [bugs/field-npm-root-package-untested.md](field-npm-root-package-untested.md).

Test: `RecipesIT.npmBuildOfAffectedTargetsFindsEveryBrokenFile`.
