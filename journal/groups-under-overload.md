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

## Exact rules and limits in release 0.6

### What engineers see

Under overload, the default policy first tests new changes outside the queue, in *probes* that land nothing. Later changes may overtake a change during that time.
In a short burst, and in the backlog after an outage or a pause, the earlier of two conflicting changes still wins. With test reports, a failed probe clears the members whose targets have passed, so the queue needs fewer builds.

### Under overload

One build per change cannot serve a queue whose changes arrive faster than its slots finish builds. The policy then lands groups, and the sections above give way to this one.

| The policy | When |
| --- | --- |
| Starts forming groups | At least 8 changes wait, and one build per arriving change would take over 72% of the slots for 4.5 build durations. With under 64 slots, also if over 3.3 changes wait per slot |
| Stops holding new changes | That load is below 61%, and fewer than 1.65 changes wait per slot |
| Returns to single builds | The changes from the overload have left their holds and groups, or 16 build durations later |
| Forms no groups | `max_group_size` is 1; or failed builds name no target and the queue has over 32 slots; or it has seen each further member add over a third of its own duration to a build |

With 64 slots or more and a load below 115%, a few probes of five changes first measure how long a group takes. The queue forms groups once one of them has passed soon enough.

1. A new change is held, with the `hold_reason` `unverified`. A probe tests it with two to five others, and includes the recent changes that they may conflict with.
2. If the probe fails, its failed target says which changes are suspects. The others are probed again, in smaller probes as they get older. A strong suspect is probed alone. If the probe has test reports, the members whose targets have passed are verified anyway.
3. Verified changes enter the queue as a group of about ten. A group is a head with its own paths and hedges. A member that becomes a suspect is held again, and the groups that then need a new build are merged.
4. A change that is expected to fail enters the queue alone, for the two failed builds and the check that a verdict needs. Every path omits it. It is held again if it passes, or if it keeps a passed group waiting.

Probes, groups, paths, hedges and verdicts compete in one heap, by the age of their changes. One price of slot time sets the sizes and the thresholds. It rises with the load and with the candidates that find no slot.

- **Order.** Later changes may overtake a held one, and so win a conflict with it. That applies only to changes that were accepted under a sustained high load, and that no fault has displaced. Any other change enters the queue in order, without verification. It is overtaken only once it has failed a build without any later change, and is expected to fail.
- **Urgent changes** are never held, and get builds of their own.
- **Faults.** Failures during an outage or on a broken target blame no change. The changes on a broken target stay held, and are probed at intervals in case one is the fix.
- **A new leader** continues from the holds and the builds. If it has not followed the earlier probes, it probes the held changes again.
- **Cost.** It models up to 12 changes per slot, and 1,000 per target. Later changes stay held until there is room.

### Changing the policy

For overload, lower the budget, and prefix the names with `grouping_`:

```sh
benchmarks/run planner-compare --profiles peak,layered --set BUDGET=400 --seed-count 12 default grouping_probeHazard=0.3
benchmarks/run planner-tune --grouping --profiles peak,layered,mixed --set BUDGET=400 --max-latency-min 600
```

`ParameterAdjustments` replaces some of those values where groups take long, where failures name no target, and where builds have test reports. `grouping_adjustmentWeight=0` turns that off.
