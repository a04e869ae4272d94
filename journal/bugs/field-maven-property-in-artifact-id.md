# The Maven recipe missed dependents of an artifact id with a property

Found by a model, as a tester. The cause and the fix are in [bugs/field-npm-root-package-untested.md](field-npm-root-package-untested.md).

Test: `RecipesIT.mavenGraphHasInheritedAndIndirectDependencies`.
