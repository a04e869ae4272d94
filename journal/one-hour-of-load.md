# One hour of 12,000 changes

## The question for separate machines

No run at the scale target had lasted over 25 minutes of real time. Do the heap, the threads, the descriptors or the disk space of a node grow in one real hour of 12,000 changes in 100 of 1,000 queues?
The run needs an hour of cores that nothing else uses. The smallest cluster is one machine of 8 cores for real git changes with short builds, and one of 4 cores for simulated builds of full length on 8,000 slots.
The second became one of 8 cores, for its 1,000 workers.

`benchmarks/run resource-growth` took the samples. Its first version read no heap size from Shenandoah, and its second read the used size after a collection, which varied between 180 and 500 MiB for the same load.
The heaps below are the reachable objects of a class histogram, so they cover only a part of each run.

## Real git changes

`benchmarks/run queues --steady-seconds 3660 --faults` ran 9c704fbf with the clone permits: 200 small repositories, builds of 5 s, three coordinators and four workers. The leader never changed. The machine was saturated,
so the coordinators got a higher priority from minute 8 on. The run was ended before the benchmark's own final checks.

| Minute of the load | 8 | 18 | 28 | 38 | 48 | 58 | 63, idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The leader's heap, MiB | 99 | 87 | 79 | 83 | 85 | 89 | 88 |
| A follower's heap | 70 | 72 | 77 | 82 | 80 | 79 | 80 |
| A worker's heap | 15 | 14 | 13 | 14 | 15 | 15 | 14 |
| The leader's threads | 210 | 301 | 209 | 189 | 278 | 218 | 113 |
| Its descriptors | 228 | 186 | 193 | 191 | 275 | 223 | 182 |
| A follower's history, MiB | 18 | 19 | 21 | 22 | 23 | 24 | 25 |
| Its Raft log and snapshots | 22 | 25 | 22 | 27 | 39 | 47 | 39 |
| Its build logs | 12 | 26 | 39 | 50 | 61 | 72 | 76 |
| Its mirrors | 75 | 132 | 185 | 206 | 240 | 264 | 277 |

Threads and descriptors do not grow. The heap is level from minute 28 on, but two histograms 21 minutes apart show about 4 MiB of small objects that are still added. Those that I traced have bounds which an hour does not reach:
`RecentBuildIndex`, the index of `LogDirectory`, `SequenceTable`, and the recent passes of each queue. The rest is probably the samples of `PassHistory`, which are pruned after 1,024.

The disk grows beyond the history in two places. Build logs are kept up to their documented limit. A mirror packs its loose objects only at 16 MiB, so 100 busy repositories can hold 1.6 GiB of them; the growth slows as the busiest reach that.

An earlier run of 65 minutes on such a machine fell behind for a quarter of an hour, with a load average of 400. The leader had up to 1,500 threads, the leadership changed twice, and 2,573 of 13,000 submissions, which the benchmark does not repeat, got no answer in time.
It recovered by itself, and each of its 13,800 changes passed the check of the mainlines. Idle afterwards, the leader had 210 threads, against a goal of 200. What started that overload was not examined.

## Simulated builds of full length

`mergeq replay` ran 95 minutes at real speed on the first commit of the samplers: 1,000 workers of 8 slots, a budget of 8,000, and 900 idle queues. The leader never changed. The run was ended without draining.

| Minute of the load | 54 | 62 | 70 | 78 | 86 |
| --- | --- | --- | --- | --- | --- |
| The leader's heap, MiB | 176 | 183 | 186 | 192 | 195 |
| Its descriptors | 515 | 516 | 516 | 516 | 516 |

From the start, the leader had 100 to 145 threads and 511 to 516 descriptors. Its history grew from 17 to 35 MiB, and its Raft log and snapshots stayed at 46 MiB from minute 62 on.

The heap had not levelled off. The pending changes rose from 5,200 to 5,600 in that time, and the planners were still meeting new targets, whose statistics in `RateMultipliers` and `FlakeHistory` are bounded at 100,000 keys each.
The histograms show no class that grows without such a reason, but only a run of a day would show the plateau.
