# A profile of the acknowledgement's tail

[Release 0.6](release-0.6-comparison.md) had a p99 that was 28% above that of 0.5. The profile found no single cause, and nothing was changed.

The load generator of 0.5 ran `cluster-load --rate 120 --workers 4 --warmup 30 --duration 15 --seed 50101` against each version in turn, on a virtual machine of 8 cores whose speed varied.
The development version was 9c704fbf with the clone permits in the first three runs, and 6e949a2f in the others.

| Version | p50, ms | p99, ms | Medians |
| --- | --- | --- | --- |
| 0.5 | 7.5, 7.3, 6.7, 4.9, 6.4, 8.9 | 35, 28, 25, 16, 30, 25 | 7.0 and 27 |
| 0.6 | 8.9, 8.6, 8.1, 7.5, 6.6, 6.4 | 27, 35, 27, 29, 30, 28 | 7.8 and 28 |
| Development | 10.1, 8.6, 10.5, 7.0, 11.4, 8.1 | 47, 40, 39, 29, 58, 41 | 9.4 and 41 |

So this machine does not show the gap between the releases, but the development version was slower than 0.6 at p99 in five of six pairs, and equal in one. Each of these is one profile of the leader for 10 s, with async-profiler:

| Samples | 0.5 | 0.6 | Development |
| --- | --- | --- | --- |
| CPU, all threads | 3,409 | 3,541 | 3,498 |
| CPU, the planner's thread | 404 | 549 | 523 |
| CPU, the state thread | 342 | 339 | 382 |
| Allocation, all threads | 2,998 | 3,633 | 3,832 |
| Allocation, the planner's thread | 823 | 1,123 | 1,152 |
| Allocation, the state thread | 619 | 814 | 954 |
| Allocation, the readers' copy | 189 | 320 | 294 |

- A collection ran during 8 to 16% of the requests in 0.5, and 13 to 21% later. Those requests take about 40% longer at the median, and are often half of the slowest 2%.
- The added allocation is spread thinly: no call site in mergeq has more than 1.5% of the total. The largest new ones list the baselines of failures, in `Baseline.listBaselines` and `BaselineChecks`.
- The planner's thread, which is not on a request's path, has most of the added CPU time of 0.6. That fits [verdicts on the leader](verdicts-on-the-leader.md).
- `-XX:ConcGCThreads=1` gave a p99 of 37, 57 and 33 ms, against 29, 58 and 41 without it.

The next step is a bisection from 0.6 on an idle machine, since the noise here is as large as the effect.
