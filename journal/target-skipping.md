# Skipping targets that have passed

## Problem

A rerun after a flake, and a build with one more dependency, repeated every target. A prototype that bypassed the state machine gained 7.7% at p99 on `peak` by skipping, with 60% of a
build fixed. It reused any build's passes, also those of a cancelled one. The real rule decides what lands, and the reports come from submitted code.

## Where the passes are kept

The options were weighed by reading. Only the last was built.

| Option | Problem |
| --- | --- |
| A cache for the queue, keyed by target and a hash of its changes | It needs a digest of the mainline for every target, without bound. A sum of hashes of ids that submitters choose can be made to collide. Each cause of invalidation needs a second implementation |
| The leader proposes the list, and `core` validates it | Validating costs as much as choosing, and every policy would have to do it |
| A record for each change, compared by the difference of two trees | Chosen |

A build of another head has that head on each of its targets, so without groups only a change's own builds can match. `core` already knows where two of those differ: `contradictedTargets` for the
dependencies that are final, and the omitted dependencies for the rest. Whatever invalidates a change's builds, such as a direct push, a hold or a changed job, therefore discards the passes and the
builds that reused them in one step. The record lists the builds that *may* supply passes, so that a missing entry means no reuse.

Groups neither skip nor supply passes. A failed group is not retained, and the members of a probe get new sequences when they are released. A gain under overload is likely, and was not measured.

## Cases that the target lists do not show

- **A pending edge.** B edits `y`, and E then makes `x` depend on `y`. B does not list `x`, so a pass of `x` without B would count with B. `core` cannot read payloads, so the coordinator removes
  from a report every target that a change with a new edge in its tree affects. A flag on the change would have kept reruns on an identical tree short, but changes from before an upgrade would lack it.
- **An edge that two changes form only together.** The lander finds it, and compares the mainline of each build that can land. A probe's pass is older than that of the build which reuses it, so the lander sends `VoidPasses`.
- **A failure outside all targets.** If a command reports every target as passed and then fails, a rerun could skip the cause. A failed build supplies passes only if it names a target that it ran.
- **No target left.** An empty list means "everything" to some tools, and a pass without a run would check neither the merge nor the steps outside all targets. One target stays.
- **More required passes.** Their number can rise after the funding. Counting only full passes would have needed the same rule in `core` and in each planner, or they would wait for each other. Instead, at most one build of a path that can still pass skips anything.
- **A test's quarantine.** A first reading assumed that a target with a failed test supplies no pass. A failed build omits the failed tests of its passed targets, though, so the end of a quarantine voids the passes.

With `trusted`, a pass also rests on the targets of a change that never lands, and only a landing verifies those.

## Gain

Both profiles have `test_reports` and `fixed_cost_share` 0.6, and the planner infers causes per test in every column. The workloads are from the separate generator, with seeds from 40001 that were not used before. Figures are
geometric means in minutes, and the standard error of the paired difference is in parentheses.

| Profile and measure | `off` | `strict` | `trusted` |
| --- | --- | --- | --- |
| `peak`, 26 seeds: p50 | 35.0 | 34.6, -1.0% (0.2) | 34.2, -2.1% (0.2) |
| p99 | 46.7 | 46.0, -1.5% (0.8) | 45.2, -3.2% (0.5) |
| Maximum | 53.9 | 52.3, -2.9% (1.0) | 51.4, -4.7% (1.0) |
| False rejections in 187,480 changes | 4 | 3 | 3 |
| `mixed`, 44 seeds: p50 | 35.4 | 34.9, -1.6% (1.3) | 34.3, -3.2% (1.2) |
| p99 | 57.3 | 55.2, -3.8% (1.8) | 54.3, -5.2% (2.1) |
| False rejections in 239,636 changes | 9 | 9 | 8 |
| Landed intermittent defects | 211 | 209 | 202 |

Build minutes per change moved by at most 0.1%, because the planner spends the slots that it saves. The first six seeds of `mixed` had suggested 13%.

The gain is well below the prototype's. In one run of `peak`, from before the planner valued short builds, 313 of 6,754 landings came from a build that skipped targets, and it skipped 41% of them. 283 of those reused a probe. A third of the changes have one target,
and a hedge usually covers a flake already. The likely remainder of the difference is that a refuted build is cancelled before its end, and so supplies nothing even with `trusted`.

`DurationPrior` learns its means only from builds that skip nothing, and the saving per skipped share from the others. It finds the fixed share of 0.6 to within 0.08 after one simulated hour.

## Cost

With 10,000 changes on one target and eight passed probes of the last, valuing 64 paths took 14 ms, because each probe's omitted dependencies were listed. A pass that omits more than 128 is now ignored, which takes
0.1 ms. Funding that path takes 6 to 13 ms with or without passes.

## Tests

`PassReusePropertyTest` uses the strictest deterministic suite: a target fails on every input on which it has not really run and passed. The unchanged code passed 65 seeds.

Its first generator drew flakes, cancellations and dependencies in every round, and one seed found a planted bug in about half of the cases: a second, honest probe had usually covered the same input. Its force-push only moved the
branch back, which may count as a rollback of the remote instead of a rewrite. The first round of a seed now has no such noise, and each round must empty the queue. The default seeds fail with each of the twelve `reuse-` bugs of
`tools/check-planted-bugs` that name this test. The log checker finds the thirteenth in seed 47 of the fault simulation.

## Exact rules and limits in release 0.6

### Skipping passed targets

If the command reports each target's result, a later build of the same change skips the targets that have passed with exactly the same changes on them, under the same job.
After a flake, only the failed target runs again. With a further dependency in the tree, only the targets that it affects do. The command just finds fewer names in `MERGEQ_TARGETS_FILE`, and always at least one.

`mergeq explain ID`, the web page and `reused_passes` in the API show what a build skipped, and in which build that had passed.

Submitted code writes the reports, so choose which passes count with `mergeq queue set NAME --pass-reuse MODE`:

| Mode | A pass counts |
| --- | --- |
| `strict`, the default | If every pending change in its tree has landed or is in the new tree |
| `trusted` | Also after a change in its tree has failed or was cancelled, on the targets that this change does not affect. Such a change can then make a defect land, by a false report or if it affects more targets than it lists. Use it only if every submitter may push to the mainline |
| `off` | Never. Use it if a target's result depends on which other targets run with it |

These builds skip nothing:

- A build on `*`, a probe, a group, a check of the mainline, and a run on your CI.
- A further pass of the same tree. An idle queue requires several passes of each change that is not urgent, so it seldom skips.
- Any build while a check of the mainline has failed on one of its targets.

A target that has also failed on the same changes runs again. So does one that a change with a new dependency in the earlier tree affects, and every target if that tree had a change on `*`.

A change loses its passes when it is held, when a direct push, a force-push, a changed job or `--build-command` of the queue, or a broken mainline affects it, when `--pass-reuse` changes, and after a restore.
It also loses those of a worker that is quarantined, of a build whose failure is discarded, and of the time of a test's quarantine once that ends. A build that has skipped targets for such a pass no longer counts, unless its push has begun, and the change is built again.
mergeq does not notice a new command in the workers' configuration; to drop the passes of the old one, set `--pass-reuse off` until every worker has it.

### Verifying a cluster

P2 includes skipped targets: `verify` compares the trees of both builds, and checks that the pass was still valid at the landing. The log does not show new edges of the graph or restores.
`PassReusePropertyTest` covers the edges on real git histories; `-Dmergeq.reuseSeeds=N` runs more seeds.
