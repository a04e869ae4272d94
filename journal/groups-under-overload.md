# Groups under overload

## Problem

With one build per change, `peak` on 400 slots has more work than slots, and its latency grows for as long as the load lasts. Plain batching
fails too often, because one defect fails a whole batch. [The planner](../docs/internals/planner.md#under-overload) describes the policy that was kept.
Figures are p99 in simulated minutes. Those of single changes to the policy come from a few seeds below 1,000, with a noise of 2 to 3%.

## Two designs

`adaptive` holds a new change, verifies it in overlapping probes, and lands verified changes in groups. `groups-in-queue` admits changes
to the queue without that verification. These figures are of seeds 30001 to 30003.

| Workload | `adaptive` | `groups-in-queue` | `batch` |
| --- | --- | --- | --- |
| `peak`, 400 slots | 114 | 111 | |
| `layered`, 400 slots | 100 | 104 | |
| A tenth of `peak`, 40 slots | 94 | 79 | 127 |
| A tenth of `peak`, 30 slots | 119 | 74 | 418 |

`adaptive` is the default for its p50 of 64 against 77 on `peak`, its p95 time to fail of about 120 against 172, and half the CPU time. The other design wins where conflicts are sparse.

## Gains

The first version had 109 to 118 on `peak` with 400 slots, 148 on `mixed` with 400, 232 on `peak` with 200, and 227 to 312 on a small team's queue.

| Change | Workload | Before | After |
| --- | --- | --- | --- |
| Earlier mainline checks, and attempts that keep their queue index | Small team | 227 | 177 |
| A longer grace period for attempts on a small farm | Small team | 177 | 166 |
| Parameters that follow the measured work per member | `fixed_cost_share` 0.8 | 241 | 200 |
| The same | `fixed_cost_share` 0.5 | 307 | 264 |
| `workAdmissionLimit` 0.6 instead of 2.17 | `fixed_cost_share` 0.8 | 196 | 167 |
| `verdictRisk` 0.6 instead of 0.9 | `peak`, 200 slots | 217 | 195 |
| Only unverified members delay a hold, and waiting suspects get probes | `mixed`, 400 slots, one seed | 147 | 119 |
| Conflicts with changes that are expected to fail are discounted, and intermittent attempts get hedges | `mixed`, 400 slots, four seeds | | 109 |

## What did not work

- `probeHazard`, `verifiedRisk`, the grace period, `hedgeFactor`, the price factors, `secondProbeFactor`, `soloBlame`, `holdBlame` and `ageExponent` each move `peak` by at most 4%. A joint fit ran for only 133 steps, too few to use.
- Admitting unverified changes up to a risk of 0.12 or 0.5 gave 117 and 134 on `peak`, though it helps a sparse queue (130 to 119 and 102).
- Giving up groups at a work share of 0.12 gave 227 against 196. Never giving them up gave 232 to 264 at `fixed_cost_share` 0.5. Cancelling the groups when giving up gained nothing.
- Without target names, a large queue collapses (278 against 106 over 2.5 hours). Such a queue forms no groups above 32 slots.
- A load threshold of 0.62 hurt `low-budget` (86 against 75). A shorter window hurt bursts (138 against 62) and `overload` (126 against 98).
- Keeping submission order for every change costs 8% of p99 and 22% of p50 on `peak`. It is kept only for a backlog, and for changes from before the overload.

Three stalls were found and fixed: two attempts that waited for each other, a return to single builds while changes were still held, and a group that kept failing without a suspect.

## Results and next steps

These were the next steps after seeds 30001 and up, in order of importance. [A later entry](groups-capacity.md) has what became of them.

1. `conflict-overload` starts forming groups, which lowers its p50 from 376 to 211, but the p99 of two seeds is 955 and 512 against 515 and 596. The switch considers only load, and should also consider the density of conflicts. `root-edits` switched in one seed of eight (30002), whose p99 was 157 against 130.
2. `mixed` at 2,400 changes an hour collapses in one seed of four (30003, with a p99 of 1,508). The cause is not known.
3. At `fixed_cost_share` 0.5, trying groups leaves a backlog of about 450 changes before the policy gives them up. A small trial would be cheaper.
4. A verified change spends 35 minutes in the queue, against a minimum of 24, because of escaped conflicts and double flakes. The slowest changes need 3.4 probes.
5. Verdicts take 11% of the slots, and their checks 2%. A verdict on a held change, or counting a group's failure as the first failure, would save most of that.
6. Admission without verification should depend on the density of conflicts.
7. The group planner ignores hints and the price of a shared budget.
