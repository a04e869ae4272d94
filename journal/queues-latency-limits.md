# What limits the latency of several queues

## Problem

On the workload of [100 queues](cluster-allocator.md), p99 is 37.0 minutes against a required 34. With the [burst of low priority](low-priority.md), the maximum is 347 against 270.
No variant below meets either requirement, and none is in the product. Differences are paired by seed, in minutes, with the standard error in parentheses.

## No burst

On seed 1, 156 changes landed after more than 34 minutes:

| Cause | Five largest queues | Other queues |
| --- | --- | --- |
| The build had passed, and a dependency's verdict was pending | 17 | 40 |
| The build had passed, and a dependency had yet to land | 37 | 2 |
| The correct path was funded late | 36 | 9 |
| A flake of the change's own build | 13 | 2 |

In a sparse queue, a verdict often takes two consecutive builds, because the last failure must follow a check of the mainline. In a large queue, the correct path often starts only after a dependency has failed.
More slots remove only part of this: with three times the budget, p99 is 32.9 instead of 37.3 (seeds 1 to 3). So the requirement needs three quarters of the gain from tripling the budget.

| Variant | Seeds | p99 | p99 at budget 500 (3 seeds) |
| --- | --- | --- | --- |
| At light load, a queue pays more the fewer slots it uses | 3 | -0.5 (0.2); small queues +1.1 (0.7) | |
| `blockingHoldAge` 1.4 | 3 | +0.1 (0.7) | |
| `confirmationWeight` 0.8 | 3 | -0.1 (0.2) | |
| `hedge.bias` -1.1 | 3 | -0.3 (0.3) | |
| `MIN_SHARED_TAIL_START` 1.35 | 6 | -0.3 (0.3) | +0.2 (0.2) |
| `MIN_SHARED_TAIL_START` 1.45 and `tailRate` 16 | 6 | -0.6 (0.2); the maximum -7 (1.4) | +2.1 (2.0) |
| A tail from 1.5 with `tailRate` 30, `hedge.bias` -1.1 and `pathExponent` 0.9 | 3 | -0.5 (0.1) | +2.4 (3.7) |
| 15 other combinations of the weights for the tail, hedges, paths and probes | 3 | -1.4 to +0.2 | |

A higher tail rate is the only consistent gain, at 2%. It would have to apply only to competing queues at light load, which adds a special case and still misses the requirement.

## The burst

The limit is the number of slots. On seed 1, from minute 140 to 360, they were used as follows:

| Builds | Slots |
| --- | --- |
| Paths and probes of the other 99 queues | 360 |
| Their hedges | 72 |
| Checks of the mainline, of all queues | 37 |
| Normal changes of the largest queue | 113 |
| Low changes | 214, of which 142 for builds that passed |

That finishes 420 low changes an hour, at 31 slot minutes each. The requirement needs about 650 an hour, or 335 slots. Even every hedge and check would only just supply the difference,
so admission alone cannot meet it. Low changes must share builds, and the attempt at that in [low-priority.md](low-priority.md#admission) delayed the normal ones.

| Variant | Seeds | Maximum | p99 of normal priority |
| --- | --- | --- | --- |
| No discount for queues that use few slots | 6 | -12 (1.9) | -0.9 (1.2) |
| That, and admission from 0.2% free slots and beside candidates of a value up to 20 | 3 | 313 | 51, which misses its requirement of 48 |

The discount protects small queues beside a backlog of normal changes, so it stays. Leaving low changes out of the load that enables it may give the same 12 minutes, and was not built.
Without the discount, the p99 of the small queues changed by +0.4 (0.3).
