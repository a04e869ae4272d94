# An absent module, or a property in `<module>`, crashed the Maven recipe

Found by a model, as a tester. The cause and the fix are in [bugs/field-npm-root-package-untested.md](field-npm-root-package-untested.md).

Test: `RecipesIT.mavenGraphHasInheritedAndIndirectDependencies`.
