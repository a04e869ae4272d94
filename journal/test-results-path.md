# Test results from a command to the queue

**Problem.** The planner can use failed tests and passed targets, but no real build supplied them. Submitted code writes the reports, the recipes stopped
at their first failure, and a quarantine must not hide any other failure.

## What a command writes

| Option | Result |
| --- | --- |
| One subdirectory per target, named after it | Not built: a target has up to 1,000 characters and a file name 255 bytes, and each poll would scan 10,000 directories |
| A target's result derived from its XML | Not built: a compilation error, a crash and a quarantined failure all disagree with the XML |
| Lines in `targets.tsv` | Chosen. A line also states that its reports are complete, and a poll is one `stat` |

A pass of a failed build is kept only if every failure belongs to a requested target. Otherwise the rebuild could skip the target that selects the failing step, such as the plugin
of a Maven aggregator, and land a defect. The command's line decides even against its XML, because only the command knows its retries and its quarantine.

## Reading while the command runs

The command can swap a checked file for a pipe, which blocks `open`, or a directory for a link to another build's reports.

| Option | Result |
| --- | --- |
| `SecureDirectoryStream` | Not built: Java cannot open with `O_NONBLOCK`, so a pipe still blocks |
| Renaming the files away | Not built: the command may still need them |
| A hard link to a private path, checked there | Chosen. It is safe only for files directly in a mount point, so nested reports wait for the end |

Failures travel in heartbeats. A message type of their own would make a coordinator of release 0.5 close the stream. They are withheld in the four cases where the final
report would be withheld or corrected: a full disk, a diverged change, the repair of a job, and a machine that must first pass a check.

## Storage

The XML is not stored. A secret can appear there as character references, which no mask over bytes finds. The parser masks before it truncates, because a cut
secret no longer matches. The store has up to 1 MiB of JSON per run, under the logs' limits.

One run each, with a worker's JVM flags, on busy cores. All three also succeed with half of a worker's heap, so a worker reads one directory at a time.

| Reports | Reading | Summary |
| --- | --- | --- |
| 20,000 passed tests | 0.7 s | 0.7 s |
| 290,000 passed tests | 4.8 s | 3.0 s |
| 60,000 failed tests with long messages | 5.1 s | 2.1 s |

An upload stays on the coordinator that received it, and a read merges all copies. Sending it to a majority would need a further peer call, for data whose failures are replicated anyway.

## Maven

| Option | Result |
| --- | --- |
| `--fail-at-end` alone | A failed test skips the rest of its module and all dependents, so nothing can be excused |
| `maven.test.failure.ignore`, and a scan of the output | Not built: it also ignores a fork's timeout, other plugins honor it too, and a missed line lands a defect |
| A second run without the quarantined tests | Not built: each flake would still cost a run |
| A core extension that wraps `BuildPluginManager` | Chosen. It catches only Surefire's plain failure, and tells the recipe. If it does not load, tests fail as usual |

With Surefire 2.12.4, 2.22.2 and 3.2.5, a module with a quarantined failure passed, and one with an additional crash or timeout failed. The extension also skips the tests of modules that
`--also-make` adds; otherwise a rebuild would run them again. The recipe compiles it for each build, so that it needs no binary and no cache.

## Bazel and Jest

- Wrong guess: the build events have a test's exit status. Those of 7.7.1 do not, so a crash after a complete report looks like that report's failure. `--run_under` would reveal it,
  but replaces the team's own and changes every cache key. The last case of `RecipeResultsIT.bazelExcusesOnlyQuarantinedFailures` is expected to fail.
- A nonzero status of an npm script does not show that the rest of it ran. npm appends options to a script's last command, so a result file proves that Jest was reached. Jest's own JSON needs no
  `jest-junit`, and shows errors of a file. A missed coverage threshold appears only in the output.
- The recipes need the names of tests in Python too. `RecipeResultsIT` compares both implementations on all recorded reports.

## On real projects

`benchmarks/run flaky-tests`, before the verdicts knew flaky tests: on Maven, 1 of 21 valid changes failed after two flakes. With them, none of 73 did on Maven and Bazel.

Wrong guess: every rebuild after a flake is short. The test also fails 30% of the checks of the mainline, and such a failure can stop the reuse of passes. The scenario first required
all rebuilds to be short, and failed with 3 of 5 on Maven and 4 of 5 on Bazel. It now counts the rebuilds after a failed check separately: 3 of 12 in the last runs, two of them before the test was known to be flaky.
