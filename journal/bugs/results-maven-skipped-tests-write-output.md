# The Maven recipe skipped tests whose output another module needs

**Problem.** A test of `server` writes `target/openapi.json`, which `client` reads. A build of `client` skipped the tests of `server`, and failed. So did the check of the mainline,
and a valid change stayed held for a breakage that did not exist.

| Option | Assessment |
| --- | --- |
| Run the tests of every dependency, as release 0.5 did | A rebuild after a flake would no longer run only its target |
| After a failure, build again with those tests | Not built. Every failure would take two runs, and the second would hide flakes and intermittent defects |
| Run the tests of each module that a POM of the build names by a path | Chosen |

**Limit.** If a test writes into its module's JAR and no POM names the path, the dependent still fails. Any property with that path, such as `<api>../server/target</api>`, in the dependent's POM repairs it.

**Tests.** `RecipeResultsIT.mavenRunsTheTestsOfADependencyThatAPathNames`, which also asserts that the limit still holds.
