# The npm recipe dropped a `file:` dependency inside a workspace

Found by a model, as a tester. The cause and the fix are in [bug-field-npm-root-package-untested.md](bug-field-npm-root-package-untested.md).

Test: `RecipesIT.npmBuildOfAffectedTargetsFindsEveryBrokenFile`.
