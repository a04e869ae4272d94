# With one test runner at the root, the npm recipe ran no test

Found by a model, as a tester. The cause and the fix are in [bugs/field-npm-root-package-untested.md](field-npm-root-package-untested.md).

Test: `RecipesIT.npmRootPackageIsBuiltUnlessItOnlyRunsTheWorkspaces`.
