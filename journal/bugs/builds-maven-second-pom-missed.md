# The Maven recipe ignored a second POM in a directory

Found by a model, as a tester. The cause and the fix are in [bugs/field-npm-root-package-untested.md](field-npm-root-package-untested.md).

Test: `RecipesIT.mavenGraphHasInheritedAndIndirectDependencies`.
