# Cluster latency and saturation

## Problem
With the first `adaptive` planner, `scale-10x` at 200 submissions a second gave an acknowledgement p99 of 58, 60 and 88 ms
on an idle 32-core machine. The goal is 20 ms and the roofline 0.4 ms. The leader's state thread was 62% busy. A profile put
80% of that in the planner, whose rounds also made 59% of the process's allocations. A submission takes several turns on
that thread, and each could wait behind a whole round.

## Rounds in parts, and the collector
`Planner.prepareRound` does a bounded part of a round, and other tasks run between the parts. Four variants ran side by
side on 8 cores each, three times. That nearly filled the machine, so compare the rows only with each other.

| Variant | Acknowledgement p50 (ms) | p99 (ms) |
| --- | --- | --- |
| G1, whole rounds | 13.6, 12.8, 10.7 | 153, 121, 93 |
| G1, parts of 16 heads (chosen) | 9.2, 8.4, 8.2 | 113, 61, 63 |
| ZGC, whole rounds | 20.1, 16.5, 14.1 | 158, 179, 144 |
| ZGC, parts of 16 heads | 12.6, 10.1, 9.6 | 177, 186, 212 |

Parts alone halve the median p99. I expected ZGC to win, because G1 paused for up to 63 ms. It did remove the pauses (at
most 11 ms), but the state thread got about 10 points busier and the tail got worse. I did not check for allocation stalls.

Lazy evaluation and other work inside the planner then took the state thread to 46%. G1's settings after that, one run each:

| Flags | p99 (ms) | Sum of pauses on three coordinators | Leader's resident memory |
| --- | --- | --- | --- |
| Default (kept) | 28.6 | 1.2 s | 1,029 MiB |
| 8 ms pause goal, 512 MiB initial heap, tenuring threshold 1, huge pages | 28.1 | 3.0 s | 1,186 MiB |
| 768 MiB young generation, tenuring threshold 1, huge pages | 26.8 | 0.5 s | 1,471 MiB |

Pause time varies sixfold and the p99 hardly moves, so I concluded that pauses no longer set it. That held only while
the planner shared the state thread: see below. The workers' flags were not varied.

## Cascades
Changes land in cascades: one replay showed 1,850 landings between two progress lines 5 s apart, against about 30 in the
adjacent intervals. A cascade is one transition, which blocks the state thread. This fits the landing p99, which equalled
the maximum in all three runs of 68c719f. One cascade of 390 landings took 165 ms, of which 72 went to reading every build
of every dependent.

Landing at most about 100 changes per transition was not built. The log stores commands, so it would change the effect of
entries that a release has already written.

`baseline`, with `best-first`, had lower tails in the one run that it completed. It landed a quarter as many changes in the
sample, and it stalled for many seconds at the start of every run.

## Cascades, the planner's thread and the collector
Commits 3939f93 to 832a8d7 shorten a cascade, move the planner and the history's writes off the state thread, and change the
collector. Together, `cluster-load --warmup 45 --duration 25`, seeds 101 to 103, alternately on an idle 32-core machine:

| Commit | Acknowledgement p99 (ms) | Result to landed p99 (ms) | Leader's state thread | Leader's cores | Leader's resident memory (MiB) |
| --- | --- | --- | --- | --- | --- |
| c6d56b6 | 21.8, 50.3, 30.5 | 60, 79, 69 | 39 to 44% | 1.8 to 2.0 | 865 to 1,040 |
| 006316f | 12.8, 13.8, 12.0 | 27, 28, 21 | 21% | 2.2 to 2.4 | 1,424 to 1,479 |

### Each change by itself
The same command, seeds 21 to 23, with the variants in rotation on 12 cores of a busy machine. Compare the rows only with each
other. Each of the first six rows adds one change to the row above it.

| Variant | Acknowledgement p99 (ms) | Result to landed p99 (ms) | Leader's state thread (%) | Gain in the medians |
| --- | --- | --- | --- | --- |
| 6f28956: before | 64, 148, 50 | 188, 283, 122 | 51, 55, 54 | |
| 3939f93: `OmissionIndex`, counts in the ledger | 56, 88, 48 | 85, 297, 83 | 49, 50, 50 | Landing 188 to 85 ms; 4 points of the thread |
| e6f21cc: history on its own thread (71be0b5), and the clock sample | 31, 46, 71 | 47, 100, 131 | 44, 49, 46 | 4 points; latency within the noise |
| ab454bf: Shenandoah and huge pages | 31, 34, 34 | 110, 176, 64 | 45, 48, 46 | Acknowledgement 46 to 34 ms |
| 7b75379: clients before the planner, start backoff | 25, 37, 22 | 52, 70, 37 | 43, 54, 38 | Landing 110 to 52 ms |
| 832a8d7: the planner's own thread | 19, 16, 83 | 31, 40, 224 | 24, 25, 24 | 19 points; 25 to 19 ms and 52 to 40 ms |
| 832a8d7 with G1 | 33, 23, 36 | 40, 48, 54 | 27, 21, 20 | Shenandoah alone: 33 to 19 ms |
| 832a8d7 without huge pages | 18, 16, 20 | 49, 41, 28 | 27, 24, 22 | Huge pages alone: none |

- No single change reaches the acknowledgement goal. It needs both the planner's thread and Shenandoah.
- Shenandoah costs the leader 0.3 cores and 380 MiB of resident memory (medians of 1,259 against 880).
- Huge pages were expected to save TLB misses, and show no gain that three runs can resolve. They stay only because the
  published figures include them.
- I have no explanation for the third run of 832a8d7. The virtual cores waited 0.9 s for their host in that run, against 48
  and 17 s in the last two runs of e6f21cc.

### The collector on small machines and on JDK 25
`cluster-load --profile peak --rate 10 --workers 2 --warmup 40 --duration 30`, seeds 11 to 13, with all five nodes and the
client on two cores, at 7ffe06d. No request failed.

| | Acknowledgement p50 (ms) | p99 (ms) | Leader's resident memory (MiB) |
| --- | --- | --- | --- |
| JDK 17, G1 | 26, 30, 28 | 102, 119, 96 | 313 to 345 |
| JDK 17, Shenandoah | 31, 39, 30 | 100, 111, 114 | 490 to 500 |
| JDK 25, Shenandoah | 33, 43, 32 | 94, 129, 107 | 510 to 561 |

The difference is too small to choose the collector by core count. A worker takes 113 MiB on JDK 25 and 102 on 17.

The first flags had a fault. The JVM refuses a `SoftMaxHeapSize` above the heap limit, so `MERGEQ_JAVA_OPTS=-Xmx512m` kept a
coordinator from starting. The launcher now sets the soft limit only with the default heap limit.

### Rebuilding the planner
A restart took 20 s after 6,100 changes with up to 1,000 dependencies each, and the rebuild decodes every build of 5,000
outcomes. I planned a decoder that skips the paths. At 006316f, with 5,000 such changes, `cluster up` took 5.9 s and the next
change landed 0.4 s later. The decoding took 1.9 s on the planner's thread, in parallel with the rest of the start, and
skipping the paths would save at most 0.8 s of that. It was not built. This is one run, on other data than the 20 s.

### A backlog that drains slowly
After a [fault test](real-process-faults.md), 8,000 pending changes drained at under 250 a minute for 6 minutes at speedup
20, half the rate of a simulated backlog of 3,000. I suspected the coordinator. `mergeq workload generate peak
--changes-per-hour 80000 --hours 0.1 --seed 7` gives a backlog of 8,038, which I both simulated and replayed at 006316f:

| Workload minutes | 0 to 30 | 30 to 60 | 60 to 90 | 90 to 120 |
| --- | --- | --- | --- | --- |
| Landed in the simulator | 370 | 98 | 396 | 494 |
| Landed on the cluster | 373 | 102 | 387 | 523 |
| Probes among the cluster's new builds | 53% | 56% | 36% | 18% |

Both land about 230 a minute at speedup 20, so the policy sets the rate: it spends 42% of those builds on probes. The fault
test itself was not repeated. The policy now [drains the front first](backlog-order.md).

## Saturation
At 822b93d, 400 submissions a second are sustained and 800 are not. The bottleneck is the leader's state thread, 97% busy at 800: planning
rounds take 53% of it, the planner's observation of transitions 15%, sending starts 15% and the state machine 10%. Two things
worsen under overload. Preparation reaches its 100 ms limit, so most planning runs in one piece again. And two thirds of the
starts' cost is in answers to heartbeats, which resend each build that the heartbeat did not list.

With the planner on its own thread, 8d526e9 sustains 800 and fails at 1,200; `past-measurements.md` has the runs up to 800. At 1,200, between
9,540 and 20,439 requests failed, and one worker reached 128 MiB. The planner
thread is 24, 50 and 65% busy at 200, 600 and 800, which extrapolates to 98% at 1,200. It never shows that much: the backlog
grows to between 15,000 and 19,000, and the leader's threads then took 5.7 cores for Shenandoah (184 cycles in 80 s, none
degenerated), 0.8 for the planner and 0.3 for the state thread. Acknowledgements take 10 s although the state thread is mostly
idle. Shenandoah's pacing of allocating threads would explain that, but I did not confirm it, nor try a larger heap.

### The 10 s acknowledgements
That guess was wrong. In three runs of de8b791 at 1,200 a second, `curl` submitted to each coordinator every 3 s. Most answers
took under 30 ms, and the slowest 1.4 s. Eight were `queue_full`, within 13 ms: the backlog does reach the limit of 20,000, and
had drained by the time the benchmark printed it. In five of six thread dumps, at least 191 of the load generator's threads, of which
192 submit, slept in the client's retry, for which a full queue asks 5 s. Later requests waited for a thread, and the generator drops them after 10 s.
The largest collector log of each default run shows no pacing.

The generator now counts such a refusal as a failure at once, and times it (7fd83b9). Admission in the coordinator is unchanged.
`cluster-saturation --warmup 35 --duration 20 --rates 1200`, seeds 111 to 113, alternately on an idle 32-core machine:

| | de8b791 | 8cff56d |
| --- | --- | --- |
| Acknowledgement p50 (ms) | 9,661, 9,764, 8,296, of all submissions | 9.9, 11.0, 9.9, of the accepted ones |
| p99 of the accepted ones (ms) | | 217, 218, 515 |
| Refusal p50 (ms) | | 5.4, 5.3, 5.1 |
| Refusal p99 (ms) | | 1,625, 766, 595 |
| Failed requests | 10,943, 12,899, 4,377 | 21,664, 21,213, 18,609 |
| Events a second | 3,822, 3,316, 4,343 | 2,703, 2,684, 2,734 |
| Builds running at the end | 0, 7,785, 5,358 | 0, 0, 9 |

More requests fail, because none is retried after a refusal. The queue now stays full, and the cluster does less work in that
state. Builds last 2 to 4 s at this speedup, so a planner that lags by that long leaves the slots empty; I did not profile it.
The second-long tail of the refusals is unexplained too.

The collector's cores come from the soft heap limit of 768 MiB, since 400 to 700 MiB remain after each cycle. One run without that
limit had 20 cycles instead of 183, and its leader took 3.0 cores instead of 7.1. It also took 2.8 GiB instead of 1.9, paced threads
for 3.2 s, and still filled the queue. The limit stays.

## Refunds
- The first benchmark measured the wrong thing. Its only wide change always failed, the planner learned that, and it funded
  the paths without it in advance: 76 slots were refunded, not 200. Each trial now begins with 50 similar changes that pass.
- It then gave 263 ms for 143 slots. Each preemption lowered the slot price, so the allocator stopped after 3% of the budget
  and waited for those builds to stop. Preempting for every better waiting candidate gives 35 to 41 ms at p50 for all 200.
  The first figure is from a busier machine, but the workers' logs show the change: 250 ms of small steps became one step.
- The 200 dependents were separate requests, which raced the 250 ms defective build. On a busy machine one trial refunded only
  171 slots. In that form, single runs gave a slowest trial of 92 ms at c6d56b6 and 298 ms at 006316f (p50 47 and 53), and with
  `--one-target` 119 and 101 ms (p50 74 and 59). A trial is now one batch, and every trial refunds 200.
- A new build that never started counted as a respent slot. It now counts as unspent; no run has had one.
- With `--one-target` the first failure refunds about 158 slots. That is no race: the planner keeps the other builds in case
  the failure was a flake, and the confirming failure refunds them. A trial reports the slower of the two refunds.
- Caching parsed payloads on the worker (358c633) gains about 10 ms with `--one-target`. Side by side at a5fcc02, on 6 cores
  each with 10 warm-up trials and 15 measured, p50 was 74, 86 and 69 ms with the cache and 87, 95 and 79 without. The slowest
  trials took 104, 108 and 99 ms against 111, 107 and 114. Three earlier runs with the cache gave 151, 90 and 105 ms.

## The dispatch p99 of 315 to 479 ms
Those figures included the start of cold JVMs. On a busy machine, each `baseline` worker started nothing for 128 to 187 ms after
its first build. After a 45 s warm-up on an idle machine, `baseline` had a dispatch p99 of 6 ms.

`cluster-load` then printed a p50 of 13 to 32 ms for the same measure, often more than the whole path from a result to a landing.
It subtracts the queue's clock from a worker's wall clock, and the queue's clock lagged for a whole term by the duration of a
JVM's first peer call. e6f21cc samples again after a slow answer, which took the p50 from between 11 and 21 ms to between 4 and 6.

## Replay
One submission per round trip allows 55 a second at the 18 ms median of the run on 1,000 machines, which needed 67. Replay
now sends all due submissions as one ordered batch, and was at most 1.5 s behind schedule, with a leader killed. It checks
events as they arrive, after it has located its start on the cluster's clock from the first 10,000.

## Resources on 1,000 machines
These figures are from the run at 090aef6. Their sampling method and the workload's seed were not recorded; simulating 18 likely seeds
at that commit did not identify it.

| Node | Mean cores before and after the faults | State thread | Largest heap after a collection | Peak resident memory |
| --- | --- | --- | --- | --- |
| Coordinator 1, the first leader | 1.6, 0.9 | 34%, 21% | 633 MiB | 1,432 MiB |
| Coordinator 2, the second leader | 1.2, 1.8 | 23%, 40% | 761 MiB | 1,895 MiB |
| Coordinator 3 | 1.3, 1.3 | 27%, 29% | 365 MiB | 1,191 MiB |
| The 896 surviving workers | | | | median 115 MiB, at most 121 MiB |

At a5fcc02, 1,000 sessions on one machine gave a p50 of 44.1 and a p99 of 55.0 minutes, and one session was suspected while the JVMs started.

## Lost runs
- Three variants failed to start, because `MERGEQ_JAVA_OPTS` selected a second collector. The launcher now drops its own.
- One comparison ran while the virtual cores waited up to 1,022 s for their host, and one, with Shenandoah, at a load average
  of 133. Both were discarded.
- The first run with 1,000 sessions reported a violation at its first event. The checker's count of accepted changes was
  wrong, and had been fixed by the time the run ended. The published run has that fix.

## Comparison with release 0.2
`cluster-load --warmup 35 --duration 15`, seeds 201 to 203, ran alternately on 32 cores of a contended host. The latencies mostly
follow the contention, and only the third pair's refund benchmark finished within its timeout (p50 54 against 59 ms, slowest 60 against 83).

| | b2cd698 | e051df9 |
| --- | --- | --- |
| Wait of the virtual cores for their host (s) | 1,228, 1,098, 143 | 1,701, 823, 213 |
| Acknowledgement p99 (ms) | 115, 167, 35 | 6,930, 92, 76 |
| Result to landed p99 (ms) | 131, 155, 33 | 2,722, 81, 84 |
| Failed requests, with the warm-up | 155, 0, 0 | 1,276, 135, 0 |
| Leader's cores | 2.4, 2.5, 2.8 | 4.1, 3.7, 3.1 |

The figures in `past-measurements.md` compare d69b694 with b2cd698 on 8-core machines instead. Those were nearly saturated, which
probably magnifies any extra CPU time. The p99 from funding to start rose from 20, 20 and 23 ms to 74, 64 and 75. Saturation was not measured again.

Flight recordings of all coordinators, from three pairs of runs at 100 submissions a second, have 24% more Java CPU samples at ba0ae65
(6,632 against 5,358), for 5 to 13% more events. One pair shows 60% more allocation. Those pairs had an acknowledgement p99 of 82, 172 and
41 ms against 55, 114 and 97, and a landing p99 of 115, 154 and 77 ms against 150, 127 and 29.

| Samples | b2cd698 | ba0ae65 |
| --- | --- | --- |
| The readers' copy of the queue | 0 | 505 |
| `applyCommand` on the planner's copy | 299 | 609 |
| `applyCommand` on the state thread | 360 | 744 |
| Of these, `fundBuild` | 170 | 317 |
| Of these, `CheckScheduler.fundDueChecks` | 0 | 111 |
| Of these, `applyReport`, which now attributes failures | 32 | 138 |
| The reflective mapper on the state thread, which replaced the codecs | Not counted | 268 |

A command costs twice as much and is applied three times instead of twice. `fundBuild` allocates ten times as much, mostly in
`BuildPath.matchesBuild`, which rebuilds each running build's list of omitted dependencies, and in `OmissionIndex.addOmissions`. None of this is fixed,
and no experiment has tied the latency to one of these causes.

With `--one-target`, the first failure now refunds 120 slots instead of 154, and the slowest trial takes 1.5 times as long. That case was
not profiled. `--mergeq` cannot measure release 0.2 from this checkout, because that release refuses the new simulation fields.

## 1,000 workers with a loss of quorum
`mergeq replay` retries through an outage, so its history has no request that starts and ends inside one, and P4's check of requests is
empty. `fault-tests/run load --workload` adds one client per coordinator that does not retry.

A rehearsal with 25 workers and one hour of the workload gave a p50 of 48.9 and a p99 of 61.0 minutes, and none of 988 requests succeeded
without a quorum. The one large run, at d69b694, took 728 s and logged 389,410 events. It landed 33,841 changes, failed 2,108 and falsely
rejected 3, the same counts as in the simulator. Acknowledgements took 15 ms at p50, 53 ms at p99 and 21.5 s across the partition, which
lasted 6.7 minutes of workload time. The workers' activity logs were on a disk that kept unsynced writes, so the lost workers were checked too.
