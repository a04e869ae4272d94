# The Maven recipe missed coordinates in a property

A model, as tester, gave the lead. With `<artifact>${bundle}</artifact>` in a plugin's settings, a change of the module that the property names did not affect its user on a real cluster.

**Cause.** Properties were expanded in paths, but not in coordinates. **Fix.** Both use one expansion, with the properties of the module and its parents.

**Test.** Two cases of `RecipesIT.mavenGraphHasAModuleThatASettingNames`.
