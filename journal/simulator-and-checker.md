# Simulator, generator and history checker

## Problem

Every planner decision is judged by simulated metrics, so an error in the simulator would silently mislead all of them.
The figures below are from commits cdc08f1 to f47f4da, on JDK 17 and a 32-core AMD EPYC with a load average of 20 to 46.

## Decisions

These were chosen by reasoning; the alternatives were not built.

- **The ground truth type is in `api`.** The HTTP layer and the worker both need it, and the planner depends only on
  `core`, so it cannot compile against it. `ArchitectureTest` also walks every type reachable from the planner's inputs.
- **The checker shares the build model but no queue logic with production.** It derives dependencies from targets. A
  second build model would be duplicate code; an independent Python checker covered that gap, as reported below.
- **The payload carries the file's target order when that is not sorted.** The queue sorts targets, but the flake hash
  indexes the file's list. Generated workloads are sorted, so they would never reveal the difference.
- **A stall is measured in virtual time**: 100 of the longest builds without a final change. Detecting only an empty
  schedule would miss a planner that probes forever, and a wall-clock timeout would not be deterministic.
- **One enum defines the generator's parameters**, and flags, YAML fields, ranges and help derive from it.
- **Arrivals, change properties and ground truth use separate random streams**, so that `peak`, `flaky` and `opaque`
  with one seed differ only in ground truth.

## Validation

An independent Python checker accepted the `best-first` log of one hour of each of the 11 original profiles, and every
metric was equal. The oracle gives the expected p50 of 21.4 and p99 of 24.9 minutes on `peak`.

The generator against the Python reference generator (ours / reference, seed 1 only). Overlaps are the changes of the
preceding 40 minutes that share a target.

| Profile | Targets per change | Overlaps | Defects per change | Mean flake probability |
| --- | --- | --- | --- | --- |
| `peak` | 3.1 / 3.1 | 22.8 / 23.2 | 0.053 / 0.060 | 0.010 / 0.010 |
| `sparse` | 3.1 / 3.1 | 4.0 / 4.1 | 0.054 / 0.058 | 0.010 / 0.010 |
| `flaky-targets` | 3.1 / 3.1 | 22.8 / 23.2 | 0.053 / 0.060 | 0.016 / 0.020 |
| `many-targets` | 32.7 / 32.8 | 19.1 / 21.3 | 0.058 / 0.062 | 0.010 / 0.010 |
| `scale-10x` | 3.2 / 3.2 | 23.6 / 23.5 | 0.060 / 0.058 | 0.010 / 0.010 |
| `wide-changes` | 257.2 | 19.5 | 0.053 | 0.010 |
| `long-stacks` | 5.0 | 50.7 | 0.057 | 0.010 |

`long-stacks` has twice the overlaps of `peak`, because a stacked change inherits its parent's targets.

## Speed

`mergeq simulate sparse` (six hours, `best-first`) took 4.1, 4.1, 4.2 and 5.6 s. Of 178 CPU samples in two hours of
`peak`, 95 were in the planner, 43 in the state machine, 15 in build requests and the build model, and 25 elsewhere.

## What failed

The generator's flags were first added by a picocli model transformer. It was not applied to a subcommand that is
registered by class, so every flag was unknown. A `@Spec` setter adds them instead.

## Exact rules and limits in release 0.6

### Profiles

`peak` is six hours of 1,200 changes an hour with a budget of 800. Builds take 12 to 25 minutes and 1% of them flake. A
change affects 3 of 4,000 Zipf-distributed targets on average. 5% of changes have a defect, more often large ones and
those of certain authors. About 1% conflict with a recent change, 2% are stacked and 1% are cancelled.

`layered` has the structure of a monorepo. Its 3,000 packages depend on each other, and a change affects the packages that it
edits and all their dependents. Changes with more targets build longer and fail more often.

`mixed` is an ordinary day in such a monorepo, with every cause of failure at once. Each seed draws another repository and other rates, so compare policies on many seeds.

The other profiles are variants:

| Subject | Variants of `peak` | Variants of `layered` |
| --- | --- | --- |
| Conflicts | `sparse` (20,000 targets), `many-targets` (30 per change), `wide-changes` (250 per change) | `root-edits` (3% affect everything), `hot-burst` and `hot-overload` (40% and 80% of edits in one package for 40 minutes) |
| Load | `low-budget` (560), `scale-10x`, `bursts`, `overload` (3,000 changes in one hour), `backlog` (2,400 at once) | `bot-waves` (350 changes in 5 minutes, up to half defective) |
| Defects | `fail-fast`, `high-failure` (12%), `failure-waves`, `prerequisites` (undeclared needs for an earlier change) | `incidents` (an outage, then a broken package), `late-outage` (for 20 minutes, builds fail near their end), `intermittent` (defects that show in half the builds) |
| Flakes | `flaky` (5%), `flaky-targets` (12% on a few targets), `flaky-periods` (15% for 30 minutes) | `flaky-hour` (25% in two busy packages) |
| Failure reports | `opaque` (no target named), `multi-target-failures` | `wide-opaque` |
| Stacks | `long-stacks` (10 changes) | `stacks` (over half of the changes) |
| Variation | `drift` (rates and durations rise), `variable-durations` (by 40%) | |

### Describe your own load

Pass this file, named `*.yaml`, to `workload generate` or `simulate`. `./mergeq workload generate --help` lists every parameter: the flag `--defect-rate`
is the field `defect_rate`, and overrides it. A generated workload has at most 2 million changes, 200,000 targets in one change and 50 million in all.

### File format

| Header field | Default | Meaning |
| --- | --- | --- |
| `format` | required | `workload/1` |
| `name` | `workload` | A label |
| `seed` | required | An input of the flake hash |
| `budget` | required | The limit on running plus cancelling builds |
| `cancel_delay_s` | required | How long a build keeps its slot after a cancel request, unless it ends sooner |
| `warmup_s` | required | Latency percentiles cover the changes submitted from this time on |
| `report_failed_targets` | `true` | Whether a failed build names targets |
| `max_failed_targets` | 1 | The most targets that it names |
| `fixed_cost_share` | 1 | A group takes this share of its longest member's duration, plus the other share of the work of all its targets |
| `test_reports` | `false` | A build reports each failed test when it occurs and continues to its end, where its other targets have passed. A defect always fails the same of its target's 20 tests, and a flake one of the first two. It has no effect without `report_failed_targets` |
| `pass_reuse` | `strict` | The setting of every queue in `simulate`. A skipped target adds no work, and neither fails nor flakes |
| `worker_slots` | the budget | The slots of each worker in `simulate`. Verdicts take longer on workers with one slot |
| `incidents` | none | Periods in which builds fail. Each has `start_s` and `end_s`, and optionally `target` and `detect_fraction` |
| `hints` | none | `rate` is the fraction of defects whose failures have a hint, and `error_rate` the fraction of those that are wrong |
| `controls` | none | The controls that `simulate` applies. Each has a `time_s` and a `type`: `pause`, `pause_allow_urgent`, `resume`, or `urgent` or `clear_urgent` with a `change`. A pause applies to every queue |

| Change field | Default | Meaning |
| --- | --- | --- |
| `id`, `submit_s`, `author`, `lines_changed` | required | The submission |
| `targets` | required | The affected targets, at least one; `*` is not allowed |
| `parent` | none | The earlier change that this one is stacked on. The change inherits its `targets` |
| `queue` | `default` | The change's queue. All queues have the same weight and share the budget, but no target |
| `priority` | `normal` | `normal` or `low` |
| `cancel_s` | none | When the author cancels the change |
| `simulation.duration_s` | required | The duration of a complete build |
| `simulation.duration_variation` | 0 | Each build's duration is uniform within this fraction of `duration_s` |
| `simulation.flake_probability` | 0 | The probability that a build without a defect fails |
| `simulation.flake_target` | by hash | The target that a flake names |
| `simulation.min_flake_fraction` | 1 | A flake fails after a uniform fraction of the duration, from this value to 1 |
| `simulation.defects[].target` | required | The target that the defect breaks, one of `targets` |
| `simulation.defects[].with`, `.without` | none | An earlier change on that target that must be present, or absent, for the defect to be active |
| `simulation.defects[].detect_fraction` | 1 | The fraction of the duration after which the defect fails the build |
| `simulation.defects[].probability` | none | Makes the defect intermittent: it is active in this share of builds, and only while its change is pending |

### The build model

The simulator and the workers run the same model. The planner cannot read `simulation`.

- A build's tree is the mainline at its start, the dependencies assumed to land, and the head. It fails if a change in that tree has an active defect on one of the
  head's targets. The defect with the lowest `detect_fraction` sets the time. A conflict (`with`) fails whichever change lands second.
- An incident fails every build that has its `target` and starts between `start_s` and `end_s`. Without a `target`, it fails all builds. A check of the
  mainline takes 1,110 s and fails only through an incident. For a replay, the client's clock must agree with the coordinators'.
- A correct hint names the defect's change, or both changes of a conflict. A defect gets the same hint in every build. A flake or an incident gets a wrong hint with the
  probability `rate` times `error_rate`.
- Any other build passes unless it flakes. The first four big-endian 32-bit words of the SHA-256 hash of `SEED:ID:ORDINAL` choose whether it flakes, the flake's target,
  the build's duration and the time of the flake. `ORDINAL` counts the head's earlier builds. An intermittent defect appends `:ID_OF_ITS_CHANGE`.

### Verifying a cluster

The event log is the queue's own record, so `verify` also compares it with what clients received and with the workers'
activity logs. Each promise `holds`, is `violated`, or is `unchecked` because records are missing.

P2 includes skipped targets: `verify` compares the trees of both builds, and checks that the pass was still valid at the landing. The log does not show new edges of the graph or restores.
`PassReusePropertyTest` covers the edges on real git histories; `-Dmergeq.reuseSeeds=N` runs more seeds.

`mergeq verify PATH...` reads the records in other directories. Without a log from `--save-events`, the cluster must be running and still retain its first event.
The log is checked queue by queue, against one budget, so the user must be able to read every queue.

A client history is JSON Lines. Its header has `format` (`client-history/1`), `workload`, `id_prefix`, `speedup`, `budget` and
`event_cursor`. Every other line has `type`, `time_ms` and `change`.

| `type` | Other fields |
| --- | --- |
| `request` | `operation`: `submit`, `cancel`, `read_change` or `read_queue` |
| `response` | `operation`, and the `error`, `state` or `queue` of the last attempt |
| `verdict` | `event` |
