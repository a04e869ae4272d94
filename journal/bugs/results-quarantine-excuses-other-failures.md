# A quarantined failure excused other failures

**Problem.** The recipes ignore a runner's failure if every failed test in its reports is quarantined. That assumes that the reports name every cause. With real
runners they do not, and in each of these cases a defective change landed while a quarantined test failed too.

| Runner | Cause that its reports lack | Fix |
| --- | --- | --- |
| Jest 29 and 30 | An obsolete snapshot | The recipe reads `snapshot` in the results |
| | A negative coverage threshold, whose message lacks the word "coverage" | The recipe knows that message |
| | A custom reporter's `getLastError` | `--debug` prints the reporters. If one has that method, the quarantine does not apply |
| Surefire | A failed class whose report another class overwrites. That happens with `usePhrasedFileName` and equal display names (3.2.5 to 3.6.1), and for an inherited `@Nested` class with `reuseForks=false` (3.2.5 and 3.5.3) | The reports must name as many failures as the printed totals count |
| pytest under Bazel | With `-x`, the tests after the quarantined one never run | The recipe searches `test.log` for the line of a stopped run. It also knows those of a Go panic, a sanitizer and pytest-cov, which were not tried with those tools |

Jest's three causes are all that its `success` depends on besides tests. Ten other layouts of JUnit 5 tests, among them parallel execution, reruns and failed class fixtures,
hid no failure on Surefire 2.22.2, 3.2.5, 3.5.3 or 3.6.1.

| Other option | Assessment |
| --- | --- |
| Run the target again without the quarantined tests | Not built. Each flake would cost a second run, which the quarantine is meant to save, and coverage would differ |
| Read the runner's exit status from Bazel's events | Bazel 7.7.1 has none, in the events or on the console |
| Add a Jest reporter that removes the quarantined failures | Not built. `--reporters` replaces those of the project |

**Limits.** Under Bazel, a runner that stops or crashes without one of the known lines still goes unnoticed. A quarantine has no effect on `pytest -x`, or with a Jest reporter that can fail a run; the log says so.

**Tests.** `RecipeResultsIT`.
