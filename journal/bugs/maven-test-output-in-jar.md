# The Maven recipe skipped tests whose output is in a JAR

A model listed it from the manual's and the journal's known limits. A module that needs such output failed every build, and the mainline counted as broken.

**Cause.** A build skipped the tests of the modules that it needed only as dependencies. See [the first account](results-maven-skipped-tests-write-output.md).

**Fix.** They run by default, as in release 0.5. `--skip-dependency-tests` restores the skipping.

**Cost.** A build, also one after a flake, runs its dependencies' tests and can meet their flakes. The time was not measured.

**Test.** `RecipeResultsIT.mavenRunsTheTestsOfADependencyWhoseOutputIsNeeded`.
