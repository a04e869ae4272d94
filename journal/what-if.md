# Replaying the history at other budgets

## Problem

A farm's owner could not tell whether more slots would help. `mergeq simulate` needed a guessed workload, although the cluster had recorded the real one.
The goals: within 20% of the recorded p99 at the budget that was used, and within 25% of a real run at half of it.

## Where it runs

| Option | Result |
| --- | --- |
| In the client | Not built: the page cannot run the simulator, and a week of history is 380 MB of JSON |
| On a thread of the coordinator | Not built: a week needs up to 440 MB of heap, which would share the controller's collector and could exhaust its 2 GiB |
| In a child JVM of the coordinator (chosen) | One simulating thread, `nice` 10, 1 GiB, the first victim of the kernel's OOM killer. The coordinator streams the changes and keeps only the latest report |

The request is its own key, and the client repeats it. So no job id or replicated state exists, and after a failover the next coordinator starts again.
247,412 changes (`mixed`, repeated) took 502 s of CPU for one budget, and 785 MB of resident memory. The simulator's history now drops the builds of final changes.
The effect on the latency of requests was not measured.

Sampling windows of a long period was rejected without a trial: at a budget that is too low, the backlog of one hour is the cause of the next hour's latency.

## What is inferred

The replay reads `ChangeOutcome`, which the planner may read too, and never a payload. So it works alike for real and simulated builds.

| Input | Source |
| --- | --- |
| Duration | The mean of the change's own passes. Without one, that of the queue's previous change |
| Defect | The verdict's target and the time of the failures. It is a conflict if the verdict names a partner, and intermittent if builds also passed |
| Flakes | The rate of each queue, in periods of 20 flakes. They are drawn again, because other builds run at another budget |
| Prerequisite | A landed change that failed on wrong assumptions, on a target that no other pending change explains |
| Outage, broken target | Valid builds of six changes that failed in a row |
| Cost of a group | A least-squares fit to the passed groups and partial builds. Without them a group takes as long as its longest member, and the report says so |
| Pauses, freezes, urgency, budget | The control events |
| Cancel delay, duration of a check | The last 50,000 events of the period |

A history of under 15,000 changes is replayed with up to five seeds, and each figure is their median. The recorded budget is always replayed, and an error above 20% there becomes a warning.

## Tuning

`benchmarks/run what-if-error --set HOURS=4`, seeds 1 to 4. Each cell is the error of p99 at the recorded budget.

| Prerequisites inferred | `prerequisites` 1, 2 | `peak` 1, 2 | `mixed` 2 |
| --- | --- | --- | --- |
| Never | -14%, -20% | -7%, -7% | -10% (-26% at half the budget) |
| From two failures | -16%, -14% | -7%, -7% | |
| From one failure | -13%, -12% | -7%, -2% | +4% (-19%) |

With one failure, `flaky` was up to 29% too slow at half the budget, probably because flakes passed for prerequisites. So one failure counts only below a flake rate of 3%. On a quarter
of that load, four seeds were then between -20% and +20%.

- An outage first ended with its last failed build, 750 s early, because the queue funds nothing during one. "One build before the next pass" changed nothing. Two failure delays before that pass is within about 30 s.
- Build minutes first came from the final changes' builds, in the replay and in the reference alike. Both agreed within 3%, and both were half the truth at 400 slots: outcomes omit failed groups. They now come from events.
- `incidents` at 300 changes an hour stayed unpredictable: +66%, -33%, -2% and +6%. Its p99 is the few changes that met the outage.

## Evaluation

These seeds were not used for tuning. Each workload ran on a local cluster of one coordinator and two workers, on four cores of a busy machine, once at each budget. The cluster was restarted before the replay.

```sh
mergeq workload generate peak --seed 50001 --hours 3 -o peak.jsonl
mergeq cluster up --coordinators 1 --workers 2 --budget 800    # and a second cluster with 400
mergeq replay peak.jsonl --speedup 90
mergeq budget 400 --dry-run --since 7d
```

Each cell is the real p99, the replay's p99, and its error. Times are seconds at that speedup, and the replay's are whole seconds as printed.

| Workload | Recorded at 800: at 800 | at 400 | Recorded at 400: at 400 | at 800 |
| --- | --- | --- | --- | --- |
| `peak` 50001 | 40.8, 37, -9% | 68.1, 74, +9% | 68.1, 53, **-22%** | 40.8, 29, **-29%** |
| `mixed` 50002 | 37.1, 34, -8% | 65.8, 69, +5% | 65.8, 53, -19% | 37.1, 36, -3% |
| `mixed` 50003 | 34.7, 29, -16% | 48.6, 48, -1% | 48.6, 48, -1% | 34.7, 30, -14% |

`mixed` 50001 cannot run on a cluster, because one change exceeds the API's limit of 2,000 defects. From the records at 800, build minutes were within 5% at both budgets.

A record from overload gives optimistic replays. The likely cause is that outcomes omit failed groups, and with them most flakes and the evidence of conflicts. That was not tested.

`benchmarks/run what-if-error` compares with the simulator instead, over six hours. These are its errors of p99 for seeds 50001 to 50003.

| Profile | At 800 | At 400 |
| --- | --- | --- |
| `peak` | +10%, -3%, -7% | -2%, +2%, +6% |
| `mixed` | +8%, **+21%**, **-32%** | +17%, +13%, +8% |

So two of six simulated runs miss the goal at the recorded budget. The p99 of `mixed` comes from a few long episodes, which probably recur differently once flakes are drawn again.

## Not modelled

Slow pushes, direct pushes, lost workers, hints and removed queues. A change with a merge conflict leaves the queue when it did. Required jobs divide the budget by their mean number, which was not evaluated.

## Durations of changes that landed only in groups

Such a change took the duration of the latest change that had passed alone. In an overload, hundreds in a row shared that one value, so a `fixed_cost_share` of 0.85 was
fitted as 0.64 to 0.92 over 20 seeds (200 changes an hour on 50 slots). They now take turns among the latest 32 measured durations, which gives 0.83 to 0.89.
`InferredWorkloadTest.recoversTheCostOfGroups` had passed by chance, and failed after an unrelated change of the planner.
