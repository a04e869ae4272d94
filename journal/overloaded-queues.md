# Many queues on too few slots

## Problem

100 queues whose rates follow Zipf's law submit 950 changes an hour to 270 slots, for five hours. One build per change would take 293 slots. Served as one queue, p99 is 112
simulated minutes. As 100 queues it was 270. Figures are of seeds 1 to 5, with a standard error of 3 to 5%. Seeds 6 to 15 are about 12% slower.

| Queues | Slots for one build per change | Slots used | p99 | Groups |
| --- | --- | --- | --- | --- |
| 1 | 56 | 14 | 289 | No |
| 2 | 28 | 14 | 248 | No |
| 3 and 4 | 33 | 28 | 199 | No |
| 5 to 8 | 36 | 44 | 79 | No |
| 9 to 100 | 140 | 170 | 35 | No |

The whole tail is the largest queue's. It had 14 slots, but judged its load at about 75: `FairShares` assumed that the others would leave a quarter of their slots,
and credited all of those to every backlog.

## Each change by itself

| Change | p99 | Small queues |
| --- | --- | --- |
| Before | 270 | 38 |
| The slots that others may leave are divided by weight, and there are none from 1.25 changes per slot | 207 | 39 |
| Beside waiting backlogs, a queue that has a slot per change loses its discount and pays four times the price | 166 | 42 |

With both, 20 queues go from 207 to 142, and 5 queues from 146 to 133. On 500 slots, and with a burst of low priority, nothing changes.
Assuming at every load that the others leave nothing put a queue into groups on 500 slots (68 against 52, on one seed of five).
`OverloadedClusterTest` shows both mechanisms.

## Groups on few slots

The parameters of groups were fitted to 400 slots, and an overloaded queue of a shared cluster has 10 to 50. `planner-tune --grouping` ran 1,700 steps on `peak` at 160 changes an hour
and 20 slots. Eight values that moved far are now `ParameterAdjustments.adjustToSmallFarm`. These are 16 to 24 other seeds, with a standard error of 2 to 6%.

| One queue | Before | Fitted values | And a probe for every risky change (chosen) |
| --- | --- | --- | --- |
| `peak`, 183 an hour on 20 slots | 253 | -7% | -14% |
| The same on 34 slots | 146 | -10% | -3% |
| `peak`, 91 an hour on 14 slots | 165 | -18% | -7% |
| `flaky`, 120 an hour on 28 slots | 169 | -11% | -5% |
| `mixed`, likewise | 105 | -12% | -3% |
| The p50 of 240 an hour on 60 slots, with a new planner every 42 minutes | 76 | 89, and up to 122 | 75 |

With the fitted values alone, an old change counts as verified without any probe. That pays while few changes are old, but not in a backlog or after a restart, as
`OverloadPolicyTest.newPlannerContinuesFromTheStateOfTheQueue` showed. The same values cost 5% ± 3% on 400 slots, 7% ± 4% with test reports, and 4 to 7% ± 7% where failures name no target, so they do not apply there.
Nor do they below 9 slots: the progress guard then acted in 4 of 1,000 workloads of `SmallFarmProgressTest`, against none.

## What did not work

| Variant | p99 | Small queues | Why it is not in the product |
| --- | --- | --- | --- |
| No discount for any queue | 170 | 40 | As good here, but small queues also lose it while no backlog waits |
| Eight times the price instead of 1.5 times (15 seeds) | 181 against 192 | 46 against 42 | Four times is between them |
| Eight times the price for every queue, also one with a backlog | 154 | 46 | A backlog with many conflicts would fall below its share |
| 300 times the price, only for the further builds of a change | 176 | 44 | No hedge remained, and it gained no more |
| Queues with groups pay a high common price, and wait half a build duration for members | 158 against 166 | 40 | Within the noise |
| The same, and queues form groups from 35 to 45% of their share | 141 to 152 | 39 to 43 | The median rises from 25 to 32 to 47, in queues that use less than their share |
| Groups without verification | 233 against 207 | 39 | It helps only below 100 changes an hour (118 to 79 on 14 slots) |

## What stands in the way of 125

With all changes of this release, ten fresh seeds give 181, and 44 for the small queues. With workers of one slot, five tuning seeds gave 219 and 61.

Shares by weight. The 92 small queues use 162 slots without any hedge. The next seven queues each want at least their share, so the largest gets 19 to 23 slots for 183 changes an hour.
Its builds take 23 minutes, so that is 0.3 builds per change, which is the least that pass or fail results allow; the policy needs 0.5. The same queue by itself has:

| Slots | 20 | 26 | 34 |
| --- | --- | --- | --- |
| p99 | 253 | 200 | 158 |

It does better in the cluster only because it gets every slot when the workload ends. A p99 of 125 needs about twice its share, and those slots can come only from
queues of the same weight whose changes wait too. Weighting the shares by backlog does that and reaches 129, but breaks the manual's promise. An operator gets the same by raising the weights of the busiest queues.
