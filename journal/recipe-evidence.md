# What a recipe needs before it passes

**Problem.** Nine scripts landed a defect. In each, a build counted as passed because no known bad sign appeared.

**Rule.** A partial build is only an optimization of the tool's full build. Where the tool's events do not account for a requested
target, the recipe runs the full build, whose status needs no account. Failing the build instead would blame a valid change for a
fault of the recipe.

| Question | Asked of | Replaces |
| --- | --- | --- |
| What does `//...` mean? | The `pattern` event of `bazel test --noanalyze //...` | A query on the tag `manual` |
| Did the target run? | `targetCompleted`, and a `testSummary` for each test that it announces | Exit status 0 or 4 |
| Which files are loaded? | The `<load>` elements of the query | A list of suffixes |
| Did the module run with its tests? | The session's end, in the Maven extension | Exit status 0 |
| Do the other tests pass? | A rerun without the quarantined ones | Lists of log lines for Bazel and Jest |

**Bazel's filters.** `--test_filter` has no common syntax, and a runner that misreads one can pass with no test. So the recipe
prefers variables that only one runner reads: `GTEST_FILTER`, [`PYTEST_ADDOPTS`](bugs/results-pytest-filter-skips-other-test.md) and `MERGEQ_SKIPPED_TESTS`. Java and Go rules get
`--test_filter`. The rerun must report every test that had passed, and with `--test_filter` at least one. Otherwise a plain rerun
must pass. The values are inherited from the client's environment, because conda-forge's launcher splits arguments at spaces.

**Not done.**

- Maven does not rerun. Its extension sees Surefire's own exception, which has a cause after a crash, and the recipe compares the
  printed totals with the reports. Two texts, for a timeout and for `failOnFlakeCount`, remain a list.
- The filters for GoogleTest, JUnit and Go were not run against those runners.

**Tests.** `RecipeDifferentialIT` compares each recipe with its tool's full build. `-Drecipes.seed` and `-Drecipes.editCount` give it more cases.
