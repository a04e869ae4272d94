# Flaky tests: ranking, quarantine and verdicts

**Problem.** A test that failed 16 of 81 builds appeared as 2 flakes of a target, with no cost, and nobody could stop it. On a real Maven project, a test that
fails 30% of its runs failed a valid change after two failures and a passed check.

## Ranking

| Source | Result |
| --- | --- |
| Counters in `core` | Not built. Whether a failure was a defect is known only later, so the state machine would need heuristics |
| The event log | Not built. It has checks and failed groups, but expires, and each coordinator would scan it after a restart |
| The latest 5,000 final changes | Chosen. Every coordinator has them, and `mergeq statistics` already caches them. Checks and failed groups are missing, so an overloaded queue undercounts |

One failure on a tree that has landed makes a test flaky. Its other failures then count too, except while a change that did not land failed it, and in series of eight.

## Quarantine

The list of a build is a function of its id. With the current list at dispatch, a waiting job could lack a name that an earlier check had, and that check would then blame the change.

- **Start.** Two failures before it and a passed check after it look like a defect. The leader discards the failures that the test may have caused.
- **End.** A change that breaks the test can pass before the end and land after it, behind a passed check. Its dependents would then fail for it. So `core` voids such passes.
  Invalidating every build would restart the farm at each expiry, so reports exempt a pass. A build keeps the report of only one run, so a build with several jobs, or on the team's CI, is never exempt once it has a pass.
- A command that skips the test and does not run it defeats that exemption. The manual requires that it runs.
- A check of the mainline at the end was not built, because a quarantine has no target. The first failure calls for one anyway.

## Verdicts

`FlakeRule` requires that flakes cause a change's failures, given its passes, with a probability below 0.0001. `FlakeRates` supplies the posterior mean plus two standard deviations.
Only 20 runs before a test's first flake count, because a test becomes flaky at some moment.

A rule for known flaky tests alone is too late: the first flakes cause most false rejections. A queue of at most eight changes therefore treats every test as possibly flaky.
These are 800 new queues of 12 valid changes each, on four farms, with a test that fails 30% of its runs. Each row includes the previous ones.

| Variant | Failed of 9,600 | False breakages |
| --- | --- | --- |
| No rule for verdicts | 57 | 3 |
| The rule | 5 | 2 |
| Checks treat an unknown test in the same way | 6 | 0 |
| A rate of at least 0.3 after mixed results of a new test | 3 | 0 |

The cost: on an idle queue, 121 of 200 changes that fail a test in half of their builds land, against 101. The first regression test was one long run, and passed without the rule.

### Long queues

All six false rejections in three tuning runs of `flaky-targets` were the first two flakes of a test. On six tuning seeds with reports (standard errors in parentheses):

| A third failure for a target with fewer than 20 runs | False rejections | p99 | p95 time to fail |
| --- | --- | --- | --- |
| Never | 2.33 (0.21) | 50.8 (0.9) | 46.0 |
| If no change depends on it (chosen) | 1.00 (0.37) | 50.7 (1.6) | 51.1 |
| Until a dependent has passed | 1.33 (0.21) | 48.7 (1.0) | 54.6 |

Seeds 40001 to 40016 of the separate generators, as means per run. The gain was much smaller than on the tuning seeds.

| Profile | Variant | False rejections | Intermittent defects landed | p99 | p95 time to fail |
| --- | --- | --- | --- | --- | --- |
| `flaky-targets` | No reports | 5.56 (0.64) | | 58.1 (2.1) | 50.9 |
| | Reports, no rule | 2.06 (0.31) | | 48.5 (0.7) | 45.0 |
| | The rule, builds in sequence | 1.81 (0.33) | | 51.2 (3.0) | 54.4 |
| | The rule, with hedges | 1.75 (0.34) | | 48.4 (0.7) | 53.0 |
| `intermittent` | No reports | 1.88 (0.36) | 26.9 (1.4) | 63.0 (2.7) | 64.5 |
| | Reports, no rule | 0.88 (0.20) | 25.4 (1.6) | 53.1 (1.7) | 48.0 |
| | The rule, builds in sequence | 0.62 (0.18) | 26.6 (1.7) | 58.3 (2.5) | 60.5 |
| | The rule, with hedges | 0.62 (0.15) | 26.6 (1.6) | 55.2 (1.9) | 56.5 |

Most of the gain on long queues comes from inferring causes per test. The rule's own paired gain on `flaky-targets` is 0.31 (0.20) false rejections, for eight minutes of time to fail.

The first version funded the further builds one after another. On seed 40004, a conflict in a flaky test kept its dependents waiting for seven builds, and p99 rose from 46 to 94 minutes.
The leader now hedges the confirmation while a dependent waits. These seeds exposed that, so they ran twice, and the last rows are no clean evaluation. The last rows also include other changes of the planner.
A change with dependencies on other targets is confirmed by a probe, which has no hedges.

## Checks

A failed check opens a fault, which stops the reuse of passes. On a real Bazel project with a 30% test, that made rebuilds run every target. A series of checks that fail only flaky tests now opens one once
its probability is below 0.05, and the test's rate raises the number of checks that a breakage needs.

## Exact rules and limits in release 0.6

### Flaky tests

A test is flaky once it has failed on a tree that then landed. `mergeq tests`, `GET /v1/tests` and the queue's web page list those of the latest 5,000 final changes, the most expensive first.

| Column | Meaning |
| --- | --- |
| Runs | The builds that ran the test's target |
| Flakes | Its failures in them, also in refuted and in passed builds. Those while a defective change failed this test are omitted, and so are series of 8 or more |
| Slot time | That of the builds which its flakes failed. Several failed tests share a build's cost |
| Delay | For each change, the time from its first flake to the pass that landed it. The delay of its dependents is not included |

The list has up to 300 tests. It covers neither checks of the mainline nor failed groups.

### Flaky tests and verdicts

If only named tests fail a change's builds, it fails once flakes would cause as many failures less than once in 10,000 times. Its passes count in its favor.
If its own builds do not suffice, those of its dependents count too, as failures only with the same message.

| The failed test | Failed builds that a change needs if it always fails that test |
| --- | --- |
| Has flaked in about the last 300 runs of its target | 3 to 11, by its flake rate |
| Has not, and at most 8 changes are pending | 4 to 6 |
| Has not, its target has run fewer than 20 times, and no change depends on this one | 3 |
| Any other | 2, as without reports |

The further builds run only the failed targets, where the command reports each target's result. While other changes wait for the verdict, up to five run at once.
A check of the mainline that fails only tests of the first two rows is repeated up to three times before it defers any verdict, and up to 12 must fail before the mainline is broken.

### Quarantining a test

```sh
mergeq quarantine 'shop.CartTest#timing' --until 7d --reason "SHOP-123"   # repeat it to change the end
mergeq quarantine                                                         # list
mergeq quarantine 'shop.CartTest#timing' --end
```

Each build of the queue that is funded until then gets the name in `MERGEQ_QUARANTINED_TESTS_FILE`, or in a trailer on your CI. Checks of the mainline get it too, so a quarantine
also ends a breakage by that test. Only an administrator quarantines a test, and a queue may have 200, with names of 12,000 characters in total. Upgrade all workers first, because those of release 0.5 get no list.

The command must still run the test, report its result, continue after its failure, and leave that failure out of its exit status. The recipes do so. mergeq never overrides the exit status.

- **At the start,** running builds continue with their old list. Their failures, and earlier ones, are discarded unless their reports show that this test did not fail.
- **At the end,** a pass that has not landed is discarded unless its reports show that this test did not fail. A build with several jobs, or on your CI, cannot show that. A push in progress completes.
- **In between,** a change that breaks the test lands. `mergeq quarantine` then shows a growing number of consecutive failures, except for runs on your CI. Fix the test or extend the quarantine, or the mainline is broken after its end.
