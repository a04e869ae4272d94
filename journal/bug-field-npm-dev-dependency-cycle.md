# The npm recipe built a cycle in the wrong order

Found by a model, as a tester. The cause and the fix are in [bug-field-npm-root-package-untested.md](bug-field-npm-root-package-untested.md).

Test: `RecipesIT.npmBuildsACycleWithoutItsDevelopmentEdgeAndFindsAWorkspaceInASubmodule`.
