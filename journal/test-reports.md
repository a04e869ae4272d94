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
