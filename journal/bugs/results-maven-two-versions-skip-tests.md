# The Maven recipe skipped the tests of an edited module

A model found it as a tester. Two modules had one group id and artifact id, and a broken test of one never ran.

**Cause.** The extension found a project's directory by those two ids.

**Fix.** The directory is stored in the project itself. If a requested module has no event of a build with its tests, the recipe builds the whole reactor.

**Cost.** None.

**Test.** `RecipeResultsIT.mavenDistinguishesModulesWithEqualNames`, `RecipeDifferentialIT`.
