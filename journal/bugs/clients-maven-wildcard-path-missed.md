# The Maven recipe ignored a leading wildcard

A model, as tester, landed a file that a root POM checks as `**/*.sql`, and one that a module compiles as `*/schema/*.java` below `..`.

**Cause.** An aggregator that is no parent was never built with its modules. And a pattern was cut at its first wildcard, because nearly every POM has one such as `**/*.java`.

**Fix.** A build includes the aggregators above its modules, which adds no conflict. A pattern counts if the same resource or plugin configuration names a parent directory of the module.

A model, as reviewer, found two regressions. An aggregator that assembles all modules' jars failed every partial build, so a failure in such an aggregator now repeats the build with all modules.
And Surefire's `**/*Test.java` beside a system property with the root made all modules conflict, so the settings of a test process name no base.

**Tests.** `RecipesIT.mavenGraphHasAModuleThatASettingNames`, `mavenBuildsAllModulesIfAnAggregatorFailsWithoutThem`, and the selection in `mavenGraphHasInheritedAndIndirectDependencies`.
