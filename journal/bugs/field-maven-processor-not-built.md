# The Maven recipe did not build a module that a plugin's settings name

Found by a model, as a tester. The cause and the fix are in [bugs/field-npm-root-package-untested.md](field-npm-root-package-untested.md).

Test: `RecipesIT.mavenGraphHasInheritedAndIndirectDependencies`.
