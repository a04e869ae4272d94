# Causes per test

All failures of one target looked alike, so on a deep queue one conflict hid the next, and they were found one after another.
[Performance](past-measurements.md#with-and-without-test-reports) has the results. This page has the decisions.

## Design

| Question | Chosen | Rejected |
| --- | --- | --- |
| Unit of inference | One `FailureGroup` per target and test. A cause fails a given test with probability 0.05, and a flake follows the target's earlier flakes | One group per target with the test as an attribute: the lattice would stay as large as before |
| The other tests of a failed build | They count as passed. Each entry keeps a copy of its earlier evidence for the failed tests | Applying them only inside groups: on a target where every build fails something, no change would ever count as tested |
| A defect that fails many tests | A build starts at most four groups | One group each: 32 solutions for one cause |
| Stopping a failed build | `PreemptBuild`. The result is `cancelled`, and the failures stay evidence | A stop that counts as a failure, or a verdict from a running build. A command that ignores a new failing test would then fail a valid change |
| Second failure | The same test, unless it is quarantined. A refuted build counts if its message is the same too | The same test alone: a bad worker and a missing prerequisite can both fail every test. Counting quarantined tests: one that always fails made two unrelated flakes a repeated failure |
| Contradicted probes | Their failures count | The first version dropped them, as a restarted planner must. That lost most probes on busy targets |

## Gains

The steps were measured in this order on tuning seeds 1 to 4, with reports and `fixed_cost_share` 0.6. Each is the change of p99 against the step before, pooled over four to six profiles, with its standard error.

| Step | Change of p99 |
| --- | --- |
| Inference per test, early failures and stopping, against no reports | `hot-conflicts` 141 to 91, `conflict-day` 71 to 63, `peak` 53 to 51, `wide-flaky` 93 to 91, `mixed` 52 to 57 |
| A refuted build repeats the same test | -3.6% (2.5) |
| [Skipping](target-skipping.md) and its valuation, a stricter limit for named tests, a check after any failure of the same test | -3.3% (2.0) |
| Failures of contradicted probes | -4.8% (2.5) |
| A result counts for the most critical descendant without a likely build | -2.8% (2.7). Without reports, -0.2% (3.1) |
| The time of a failure relative to its own build's duration, seeds 1 to 8 of `mixed` and `wide-flaky` | -7.5% (2.9) |
| Advance checks repeat the targets of long builds, without reports, seeds 1 to 10 of `peak` and `conflict-day` | -2.0% (2.9) |

The gain from the time of a failure rests on the build model, where flakes occur at the very end. The planner learns that, and will gain less on a real farm.
The last row and the fifth are within their errors, and the fifth costs about 2% on `conflict-day` below. They stay because each removes a wait that the slowest changes showed.

Removing one idea from the planner, as it was before the last fix below, changed p99 on `conflict-day` with reports as follows, on seeds from 40001. The changes are differences of logarithms, and the last row is of the final planner.

| Removed | Seeds | Change of p99 |
| --- | --- | --- |
| The names of tests in the model, and with them the passes of the other tests of a failed target | 3 | +67% (19) |
| Failures before the end of a build, and with them stopping | 4 | +17% (7) |
| Passes in failed builds | 3 | +24% (6) |
| The time of a failure relative to its own build | 4 | -1.1% (2.6) |
| The value of a result for a blocked descendant | 6 | -1.8% (0.6) |

The rows with reports were run three times on these seeds: two stalls that they showed, in the confirmation of a flaky test and in the last item of this page, were fixed in between.

## False rejections

On 24 tuning seeds of `intermittent` without reports, 15 of the 45 false rejections were among the 243 verdicts with over 4% doubt, of 8,115. The limit for a late verdict is therefore 5% instead of 10%.

On 19 seeds from 40001, before those two fixes, `intermittent` had 1.79 (0.34) false rejections per run without reports and 0.68 (0.23) with them. With reports, the
landed intermittent defects changed by -0.89 (0.51) from 27.5. `flaky-targets` with reports had 1.84 (0.34). Release 0.5 was not run on these seeds.

## What limits the missed rows

- **`wide-flaky` and the heavy seeds of `mixed`.** Every change waits for the changes that edit the root, and each of those needs the outcome of about a thousand dependencies before its 25-minute build.
  A single intermittent defect or flake among them costs another round. Its probe supplies few passes, because earlier root edits affect every target.
- **Defective wide changes.** Their test fails after a few minutes, but the verdict waits for the exit status of a build with matching assumptions. That costs up to 20 minutes, which a build without reports does not pay.
- **`conflict-day` without reports.** Conflicts on one target still mask each other. No idea above addresses that without the names of tests.

## What failed

- Holding a suspect after 2.5 build durations instead of 6: -2.9% (3.3), and failures took 40 to 70% longer.
- A screening of ten parameters on 32 seeds of `wide-flaky` found three effects of about 3% (2.0). Together they gave +1.6% (1.7) on other seeds of five profiles, so no parameter was refitted.
- Keeping a failing build only on paths above 2%: an unlikely path was funded, stopped at its failure, and funded again.

## Exact rules and limits in release 0.6

### Test results

With test reports, two defects on one target no longer look alike.

- Each test of a target is explained separately, from the moment its failure is reported. A test that has flaked before is weaker evidence than one that has not.
- A failed build that runs to its end counts as a pass of its other tests and targets. A known defect in the tree therefore hides no other.
- A build that has reported a failure continues while it still tests its own change, and is stopped once another build is worth more. A stopped build is `cancelled`, and
  its failures guide speculation but decide nothing. The builds that a verdict needs run to their end, because only an exit status counts.
- If a build passes after a reported failure, as when the command retries or ignores the test, later failures of that test count only once their build has failed.
- If flakes and defects have failed builds at different times, the time of a failure is evidence.
- A build that skips passed targets is valued by its shorter duration, which the planner learns.

A failed test without a target counts only at the end of its build, like any failure that names no target.
