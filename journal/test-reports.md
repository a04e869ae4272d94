# Reading JUnit XML

**Problem.** Results per test need the reports of builds. Submitted code writes them, JUnit XML has no standard, and a worker
has a heap of 256 MB. The module `test-reports` reads them. [test-results-path.md](test-results-path.md) describes its users.

## Parser

| Option | Result |
| --- | --- |
| A DOM, or data binding | Not built: memory grows with the output that a report embeds |
| The JDK's StAX parser | Not built: it has no switch for references to control characters in XML 1.0 |
| Woodstox, after Commons IO has decoded the bytes | Chosen. It has that switch and a depth limit, and returns text in segments |

Woodstox's limits were not enough. It buffers a whole name or comment, and retains every distinct name. So `XmlCursor` limits
the characters that are read for one event, and the total length of distinct names. Raw control characters and `&#0;` need a filter.

## Wrong guesses

- Text always comes in segments. A CDATA section that starts within 64 characters of the end of the buffer is read whole.
  A test with an endless stream of short reads found this. The minimum segment is now 1 character, the lowest that is allowed. A section
  whose first character is not a plain one, such as CR, may still be read whole, and is then refused above 8 Mi characters.
- A size limit bounds the time. Most bytes are cheap, but a suite's path costs a hash, and a message a regular expression.

One run each, with a worker's JVM flags, on busy cores:

| Input | First version | Suites counted, messages cut before the expression, names without one |
| --- | --- | --- |
| 250,000 cases | 2.8 s | 1.6 s |
| 7 million suites under a long name | 228 s | Refused in 4.9 s |
| 30 messages of 8 MB | 30 s | 2.8 s |
| 30 names of 8 MB | 24 s | 8.8 s |
| 255 MB of output; 60 million empty elements; 20,000 files | 3.6 s; 10 s; 0.7 s | Not repeated |

None exhausted the heap.

## Meaning

- **All or nothing.** One unreadable file refuses the directory, because the rest could look like a complete pass.
- **Repeated cases.** A failure and a pass under one name give `FAILED`. The Jest sample has two different tests with one name,
  and pytest repeats a case for its teardown. Only `flakyFailure` and `flakyError` give `FLAKY`.
- **Names** omit the file, which `TestReport.path` holds. They are unique only within a report: Jest's have no file or class.
- `failsafe-summary.xml` is ignored by name. Any other root element is refused.

## For the recipes and the worker

- jest-junit writes a `test.todo`, and a test that passed in a retry, as plain passes. The sample sets
  `JEST_JUNIT_REPORT_TEST_SUITE_ERRORS=true`, to get a case for a file that fails to load.
- Bazel's generated report has one case per target or shard, whose name includes the shard count. `bazel-testlogs` is a symbolic link,
  so a recipe must copy the files.
- Surefire reports a failed `@BeforeAll` as the case `initializationError`, and omits the tests that did not run.
- `readDirectory` checks an entry and then opens it. A running build could put a link or a pipe there in between, so failures that
  are reported during a build go through `LiveReportDirectory`.

## Exact rules and limits in release 0.6

### The recipes

The Bazel, Maven and npm recipes report their tests and each target's result without further set-up, and continue after a failed target.
They run the tests in `MERGEQ_QUARANTINED_TESTS_FILE`, and leave those tests' failures out of the exit status. Another failure in the same target still fails it, and so do a compilation error, a crash and a timeout.

| Recipe | Reports | Name of a test |
| --- | --- | --- |
| Bazel | Each test's `test.xml` | As in that file. A test that writes none is named like `shop/cart_test` |
| Maven | Those of Surefire and Failsafe | `shop.CartTest#addsItem` |
| npm | Jest's, if the `test` script ends with `jest` and joins its commands only with `&&` | `packages/shop/cart.test.js#cart adds an item` |

- A recipe reports a target as passed when its own work for it has passed. Give further steps that read `MERGEQ_TARGETS_FILE` a job of their own.
- Bazel does not reveal a test's exit status. If a quarantined test fails and the runner crashes after it has written its complete report, the crash goes unnoticed in that run, unless its log has a [known line](bugs/results-quarantine-excuses-other-failures.md).
- Maven gets a core extension, which needs `javac` and is tested with Maven 3.8 and 3.9. If the project sets `maven.ext.class.path`, or the extension does not compile, the log says so, and the build runs without
  reports and quarantine. Maven itself prints `BUILD SUCCESS` after failed tests; the recipe's last line names the failed modules.
- Maven skips the tests of a module that the build only needs as a dependency, unless a POM of the build names it by a path, the project uses the build cache extension, or JaCoCo combines the coverage of several modules. If that module then fails, the recipe builds everything.
- Any other npm `test` script gets a `MERGEQ_TEST_REPORTS_DIRECTORY` of its own for its XML, and must apply the quarantine itself.

### Writing reports

- A `failed` line reaches the planner within a second, if its reports are files directly in the directory. Otherwise it waits for the command's end.
  The planner may then cancel the rest of the build. A failure also waits if the worker must first rule out its own machine, as on a full disk.
- Failed tests of a `passed` target, as after a retry, do not count as a cause of the build's failure.
- The passes of a failed build count only if it names a failed target, and all its failures belong to targets in `MERGEQ_TARGETS_FILE`. After a timeout or a cancellation, none counts.

### Uploading from your CI

- Uploads add up, and are safe to repeat. After the run has ended, they get `not_found`.
- A `reporter` can do nothing else, because submitted code can read its token. With that token, such code could name false failures in other runs of its repositories, which can delay changes but never fails or lands one.
  Coordinators of release 0.5 refuse a users file with this role.
- mergeq does not know your CI's secrets, so it masks nothing in an upload.
- The failed tests are replicated. The other results are stored only on the coordinator that received them.

### Names of tests

- A name identifies the test in every target. `MERGEQ_QUARANTINED_TESTS_FILE` has one name per line, in UTF-8.
- Without `classname`, CLASS is the names of the enclosing suites, joined by `/`. If one part is empty or both are equal, the name is the other part.
- Control characters become spaces, and surrounding spaces are removed. A name above 500 characters is cut, and ends with a hash of the whole.
- The values of added variables are masked in names and messages, as in logs.

### Limits

If a report is invalid or above a limit, or the directory has a symbolic link or a special file, the worker ignores all reports of that run, and the log names the cause.
The result stays that of the exit status, and no target counts as passed. A `DOCTYPE` is invalid.

| Limit | Value |
| --- | --- |
| All reports of a run | 256 MiB, 200,000 files, 300,000 tests and suites, 32 Mi characters of names and messages, and 64 levels of nesting |
| `targets.tsv` | 16 MiB, 200,000 lines, and 128 slashes in a path |
| Kept with a change | The first 32 failed tests of each build, with 300 characters of each message |
| Stored beside the log | 1 MiB of results, failures first, with 1,000 characters of each message. The XML itself and the tests' output are not stored |

Workers of release 0.5 do not set the variable and read no reports.
