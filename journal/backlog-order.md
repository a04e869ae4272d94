# The order in which a backlog drains

## Problem

After a fault test, 8,000 pending changes [landed at 680 an hour](cluster-speed.md#a-backlog-that-drains-slowly) for the first two
hours, less than half the sustainable rate. The simulator's event log showed why: from minute 20 to 60, probes held over 500 of
the 800 slots. A probe is valued by the builds that it saves its dependents, and a change deep in a backlog has hundreds of them.
But those dependents get no build for hours, so the same probe saves as much if it runs later. The bonus for running a necessary
build early has the same flaw.

Figures are p50 / p99 in simulated minutes, as geometric means over seeds.

## Options

Each option multiplies values by a factor that falls with the head's queue index, measured in budgets. `overload` and `low-budget`
have seeds 1 to 8. "3,000" is `peak --changes-per-hour 30000 --hours 0.1 --max-warmup-s 0`, seeds 1 and 2.

| Discount | `overload` | 3,000 | `low-budget` | `peak` |
| --- | --- | --- | --- | --- |
| None | 51.6 / 110.5 | 105.0 / 134.6 | 54.4 / 82.5 | 37.7 / 52.3 |
| No discount, but the dependent count is capped at twice the recent arrivals | 51.7 / 110.8 | 120.6 / 134.7 | | |
| Information only, by the count of unbuilt changes ahead | 53.0 / 111.5 | 102.5 / 134.5 | | |
| Every value, by that count, steep and from the front | 60.2 / 104.8 | | 58.9 / 83.0 | 38.7 / 54.7 |
| The same, from 0.3 budgets | 58.0 / 108.2 | | 54.1 / 81.7 | 37.7 / 52.2 |
| Every value, by the index, from 1 budget: first power | 55.0 / 106.5 | 94.9 / 132.7 | | |
| Second power | 57.1 / 104.8 | 90.8 / 134.0 | | |
| Third power | 60.1 / 104.0 | 86.8 / 137.3 | | |
| Only the gains in slots, second power, from 1 budget | 58.1 / 105.3 | 90.8 / 134.0 | 54.4 / 76.9 | |
| **The same, from 1.5 budgets** | 56.9 / 107.4 | 92.7 / 134.7 | | 37.7 / 52.3 |
| The same, from 2 budgets | 54.2 / 110.1 | 101.6 / 132.3 | | |

Discounting only the gains in slots does as well as discounting everything. It also leaves the cost of delay intact, so an urgent
change behind a backlog keeps its rank.

The gain on `low-budget` was noise: seeds 31 to 46 went from 52.7 / 76.5 to 54.6 / 75.8 when the discount began at 1 budget. A queue
that is merely busy holds 1 to 1.5 changes per slot, and there the discount cost p50 for nothing. From 2 budgets, `backlog` seeds 1
to 3 had a p99 of 138.5, against 134.5 from 1.5 and 158.4 without a discount.

## Result on other seeds

| Workload | Seeds | Before | After |
| --- | --- | --- | --- |
| `backlog` | 51 to 58 | 95.6 / 153.2 | 94.0 / 140.3 |
| The same burst on 20,000 targets with Zipf exponent 0.7 | 51 to 54 | 24.2 / 115.6 | 24.7 / 110.1 |
| Such bursts at 150 an hour, budget 100 | 51 to 58 | 26.8 / 107.2 | 27.2 / 101.5 |
| Such bursts at 30 an hour, budget 20 | 51 to 58 | 20.8 / 89.7 | 20.9 / 86.7 |
| A dominant target at 150 an hour, budget 100 | 51 to 58 | 50.0 / 80.3 | 49.2 / 77.2 |
| `overload` | 31 to 46 | 51.5 / 111.8 | 54.5 / 108.0 |
| `bursts` | 31 to 46 | 43.4 / 69.5 | 43.2 / 69.4 |
| `low-budget` | 31 to 46 | 52.7 / 76.5 | 52.9 / 76.5 |
| 1,500 an hour | 1 to 8 | 51.3 / 69.9 | 51.9 / 70.8 |
| 1,700 an hour | 1 to 8 | 66.7 / 90.2 | 66.6 / 90.7 |
| 8,000 at once | 1 | 218.2 / 321.3 | 177.7 / 313.6 |

Seeds 31 to 46 informed the choice of 1.5, so only those from 51 are untouched. The cost is 6% of p50 on `overload`. The time to
drain a whole backlog barely moves, because it still takes about 31 build minutes per change.

The targets still hold at `fdacfdc`. With the reference generator and seeds 101 to 110, the median p99 is 50.7 on `peak` (unchanged),
77.1 on `low-budget` (78.7 before; 85 required) and 68.1 at 1,500 an hour (70.1; 75). The imported histories are unchanged. On the
built-in generator's seeds 101 to 105, `overload` went from 112.3 to 108.5, `low-budget` from 76.8 to 78.0, and the worst run of
`bursts` from 78.6 to 82.9.

The planner's speed did not change beyond the noise. These are three alternating runs on a 32-core AMD EPYC virtual machine; the
later commit also drops a shortcut for new beliefs.

| | `de8b791` | `fdacfdc` |
| --- | --- | --- |
| Cold round, 300 heads (ms) | 0.48, 0.50, 0.43 | 0.61, 0.49, 0.46 |
| Cold round, 3,000 heads (ms) | 8.8, 6.7, 7.3 | 7.4, 6.6, 7.4 |
| `mergeq simulate`, `peak` (s) | 7.0, 6.3, 6.5 | 6.8, 7.0, 8.6 |

## Other shapes

Before the change, 18 variations of `peak` ran on two seeds each, in search of a collapse. 20% defects, 15% flakes, 5% conflicts, 10%
prerequisites, 10% cancellations, 20% stacks and durations of 2 to 40 minutes each kept p99 under 90. The weak shape is one dominant
target. With `--zipf-offset 1`, latency rose to 110 within four hours, and one simulation took over a minute, with inference as the largest part.
