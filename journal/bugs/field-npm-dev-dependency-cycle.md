# The npm recipe built a cycle in the wrong order

Found by a model, as a tester. The cause and the fix are in [bugs/field-npm-root-package-untested.md](field-npm-root-package-untested.md).

Test: `RecipesIT.npmBuildsACycleWithoutItsDevelopmentEdgeAndFindsAWorkspaceInASubmodule`.
