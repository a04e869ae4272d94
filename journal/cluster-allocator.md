# One allocator for all queues

## Problem

The planner assumed that its queue had the whole budget. Up to 1,000 queues now share one. Spare slots should go to the best builds, scarce ones should be divided by weight, and no queue should harm another.

The workload has 100 queues whose rates follow Zipf's law, 1,200 changes an hour in total, and a budget of 800. *Small* queues have under 1% of the changes each, and 32% together.
Figures are p99 in simulated minutes. Those of experiments are on 4 to 8 tuning seeds, with a standard error of 0.3 to 1 below 50 minutes.

## Designs

Each queue keeps its own planner, because its graph, evidence and durations are its own. One heap over all heads would need every policy to expose its candidates on one scale, and the
policy for groups has no such scale. A shared *price* gives the same order for the builds that are near it, through a hook of two records.

| Design | All | Small | Budget 500: all | Small | 3,000 normal changes burst into the largest queue: small |
| --- | --- | --- | --- | --- | --- |
| Slot shares: each queue has a max-min quota, and its own price within it (`cluster-allocator-slot-shares.patch`) | 40.5 | 35.9 | 126 | 49.2 | 47.4 |
| One price, turns by usage per weight, and a discount that grows with the load (chosen) | 36.4 | 34.2 | 46.7 | 37.9 | 35.5 |
| All changes merged into one queue, which is impossible with real repositories | 33.4 | 31.1 | 41.6 | 37.5 | |

A quota of four slots cannot absorb one failure's check, confirmation and rebuilds, while the other quotas are spent on hedges of little value.

## Each change by itself

| Change | Effect |
| --- | --- |
| A price in proportion to usage at every load | All: 36.4 to 39.0. Small: 35.8 to 33.6. Rejected |
| That discount only from 0.6 changes per slot | Nothing at light load. Beside a burst of 6,000 without groups, small: 40.2 to 35.7, and the backlog's p99: 362 to 410 |
| A tail from 1.6 build durations for a queue that competes with others | Small: 35.8 to 34.2. A small queue never had the 50 latencies from which a tail starts |
| Judging overload at the slots that a queue could get, not at its current share | Budget 500, all: 105 to 61. Noise in the share had put queues of a dozen changes into groups |
| Assuming there that the others keep 75% of their shares | Budget 500, all: 61 to 45 |

## The miss: 37 against 34

The requirement is the figure of the merged queue. Most of the difference is changes that wait for the verdict of a defective dependency: 640 of 48,000 against 190 took over 34 minutes that way.
A verdict needs a failure, a check of the mainline and a later failure, unless the queue's own passes show that the farm was working. A sparse queue has no such passes. It also cannot share a check with another
repository, so there are 6,400 checks instead of 1,200, which take 5% of the slots.

| Tried | All | Why it is not in the product |
| --- | --- | --- |
| One set of learned rates, durations and latencies for all queues | -0.4 | An upper bound, since all simulated queues are alike. One queue's defects or slow builds would mislead the others |
| Assuming that the farm was working, as other queues' passes would show | -1.3 | Unsound: a short outage of one repository's dependencies would fail a valid change |
| A tail from 1.7 durations, with four times the rate | -0.6 | Four times the rate cost 13% at budget 500 |
| Checks in advance in small queues, for changes with dependents | -0.2 | Within the noise, for 70% more checks |
| Holding a suspect once its failure is deferred and a passed dependent is late | 0 | The p95 of failures rose from 47 to 77 |
| Another build right after the check, while an earlier hedge still runs | -0.2 | Within the noise |
| Replacing a running build that precedes the check (`cluster-allocator-early-confirmation.patch`) | 0 | The maximum fell from 57 to 54, but it changes single queues too, and was not measured on them |

The best combination of the sound ones and the shared priors reached 34.9. The policy's weights were fitted to `peak`; a fit to this workload was not tried.

## Workers' health

A quarantine used to apply to the cluster. But a queue's broken toolchain or its outage looks like a failing worker until it is recognized, and each queue could take out a third of the workers.
A veto by other queues' passes would leave a worker that fails for one repository in service for it. So a quarantine applies to its own queue, and to the cluster once queues of two repositories, or all queues, have it.
Branches of one repository each find a failing worker by themselves.

## Cost

A round visits only the queues that have had an event, are due, or have said from how many free slots they would fund a build. With 100 active queues it takes 0.06 ms at the median and 4 ms at p99, on a busy machine.
After a burst of 20,000 normal changes into one queue, p99 is 5 ms without groups and 14 ms with them, where p99.9 is 114 ms. All queues share that thread.
A queue that has never had work has no planner. A new planner takes 23 kB, and keeps what it learns while its queue is idle.

## Exact rules and limits in release 0.6

### Several queues

`ClusterPlanner` gives each queue its own planner when the queue first has work. A round visits only the queues that have had an event, are due, or can use a free slot.

- All queues pay one price for a slot, so spare slots go to the most valuable candidates of the cluster.
- From 0.6 pending changes per slot, a queue pays less the fewer slots it uses for its weight. A small queue therefore keeps its hedges beside another's backlog.
- Queues take their turns in ascending order of slots per weight, so backlogs get slots in proportion to their weights. If no slot is about to be free, the largest user
  stops its least valuable build for a much better one of a smaller user. A queue with required jobs, or with groups, waits for the next free slot instead.
- A queue forms groups only if it is overloaded at the most slots that it could get.
- Each queue learns its own probabilities and durations, and needs its own evidence for a verdict. An exception rebuilds only its planner.
