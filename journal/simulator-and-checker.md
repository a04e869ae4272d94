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
