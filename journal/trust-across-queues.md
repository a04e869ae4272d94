# Verdicts when many queues share many workers

## Problem

A [replay on 1,000 workers](thousand-workers.md) had a p99 of 66 minutes, against 47.5 in the simulator. All figures for several queues had been simulated with one worker that has
every slot. With workers of 10 slots, the simulator gave 69.

A repeated failure counts only on a worker that has passed a later build *of the same queue*. With one queue, the worker's other nine builds supply that pass. With 100 queues they belong to other queues.
In the event log of a small queue's defect, the rebuild and the check of the mainline start together on different workers, so the rebuild proves nothing, and a further one follows on the check's worker.
Such verdicts took 52 minutes on average, against 39 with one worker.

## Options

These are tuning seeds 1 and 2 of 100 queues with 1,200 changes an hour: p99, and in parentheses that of the small queues. With one worker they are 38, 37 (34, 36).

| Option | 10 slots per worker | 4 slots | 1 slot |
| --- | --- | --- | --- |
| Before | 51, 49 (54, 49) | 56, 56 (55, 54) | 53, 48 (45, 46) |
| A: each queue prefers the same workers | 46, 46 (51, 49) | 51, 51 (53, 49) | |
| B: a check on the worker that repeats the failure | 47, 42 (44, 42) | 50, 44 (44, 42) | 57, 59 (44, 46) |
| A and B | 42, 41 (42, 42) | 46, 44 (42, 43) | 51, 47 (47, 46) |

Counting another queue's pass was not tried: a worker can lack the tools of one repository or build command, and would then fail its valid changes.

A extends `RepositoryAffinity`, which already gave further repositories that preference, to the further queues of the cluster's own repository. It helps only queues with several builds.
B is `RepetitionChecks`. It generalizes the check that a worker with one slot already got, and starts it beside the repetition if the worker has another slot.

## Result

These are geometric means of p99 over paired seeds from 50001.

| Workload | Slots per worker | Seeds | Before | A and B |
| --- | --- | --- | --- | --- |
| 100 queues | 10 | 6 | 48.9 (52.2) | 41.2 (41.6) |
| 100 queues | 4 | 6 | 54.1 (53.4) | 43.7 (41.4) |
| 100 queues | 1 | 6 | 52.3 (46.2) | 47.2 (45.0) |
| `peak` | 10 | 6 | 56.5 | 56.5 |
| `mixed` | 10 | 6 | 55.3 | 55.3 |
| `peak` | 1 | 6 | 64.9 | 66.9 |
| `peak`, 4 hours, final code | 1 | 16 other seeds | 64.7 | 66.4 |

After the sixth row, B stopped expecting a pass from the next build of a worker with one slot, which affects only the rows with one slot. The last difference is 2.6% with a standard error of about 4%, so a small cost there is not ruled out.
Build minutes changed by at most 1%. There were 6 false rejections before and 9 after, in about 340,000 changes.

## What is left

The check starts only after the first failure, whereas one worker's periodic check covers a defect at once. The branches of one further repository share one order of workers, and the default queue still spreads over all of them.
