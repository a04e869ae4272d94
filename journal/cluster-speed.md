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

Pause time varies sixfold and the p99 hardly moves, so pauses no longer set it. The workers' flags were not varied.

## What remains
Changes land in cascades: one replay showed 1,850 landings between two progress lines 5 s apart, against about 30 in the
adjacent intervals. A cascade is one transition, which blocks the state thread. This fits the landing p99, which equalled
the maximum in all three published runs, but I did not time single transitions. Options not built:

- Run the planner on its own thread, with its own copy of the queue. It would take half the work off the state thread.
- Land at most about 100 changes per transition, and write their history rows in one batch.

`baseline`, with `best-first`, had lower tails in the one run that it completed. It landed a quarter as many changes in the
sample, and it stalled for many seconds at the start of every run.

## Cascades, the planner's thread and the collector
Commits 3939f93 to 832a8d7 shorten a cascade, move the planner and the history's writes off the state thread, and change the
collector. Together, `cluster-load --warmup 45 --duration 25`, seeds 101 to 103, alternately on an idle 32-core machine:

| Commit | Acknowledgement p99 (ms) | Result to landed p99 (ms) | Leader's state thread | Leader's cores | Leader's resident memory (MiB) |
| --- | --- | --- | --- | --- | --- |
| c6d56b6 | 21.8, 50.3, 30.5 | 60, 79, 69 | 39 to 44% | 1.8 to 2.0 | 865 to 1,040 |
| 006316f | 12.8, 13.8, 12.0 | 27, 28, 21 | 21% | 2.2 to 2.4 | 1,424 to 1,479 |

## Saturation
400 submissions a second are sustained and 800 are not. The bottleneck is the leader's state thread, 97% busy at 800: planning
rounds take 53% of it, the planner's observation of transitions 15%, sending starts 15% and the state machine 10%. Two things
worsen under overload. Preparation reaches its 100 ms limit, so most planning runs in one piece again. And two thirds of the
starts' cost is in answers to heartbeats, which resend each build that the heartbeat did not list.

## Refunds
- The first benchmark measured the wrong thing. Its only wide change always failed, the planner learned that, and it funded
  the paths without it in advance: 76 slots were refunded, not 200. Each trial now begins with 50 similar changes that pass.
- It then gave 263 ms for 143 slots. Each preemption lowered the slot price, so the allocator stopped after 3% of the budget
  and waited for those builds to stop. Preempting for every better waiting candidate gives 35 to 41 ms at p50 for all 200.
  The first figure is from a busier machine, but the workers' logs show the change: 250 ms of small steps became one step.

## The dispatch p99 of 315 to 479 ms
Those figures included the start of cold JVMs. On a busy machine, each `baseline` worker started nothing for 128 to 187 ms after
its first build. After a 45 s warm-up on an idle machine, `baseline` had a dispatch p99 of 6 ms.

`cluster-load` now prints a p50 of 13 to 32 ms for the same measure, often more than the whole path from a result to a landing. It
subtracts the queue's clock from a worker's wall clock, so I suspect that the queue's clock lags by a constant in each
term. The figure is therefore not published.

## Replay
One submission per round trip allows 55 a second at the 18 ms median of the run on 1,000 machines, which needed 67. Replay
now sends all due submissions as one ordered batch, and was at most 1.5 s behind schedule, with a leader killed. It checks
events as they arrive, after it has located its start on the cluster's clock from the first 10,000.

## Lost runs
- Three variants failed to start, because `MERGEQ_JAVA_OPTS` selected a second collector. The launcher now drops its own.
- One comparison ran while the virtual cores waited up to 1,022 s for their host, and one, with Shenandoah, at a load average
  of 133. Both were discarded.
- The first run with 1,000 sessions reported a violation at its first event. The checker's count of accepted changes was
  wrong, and had been fixed by the time the run ended. The published run has that fix.
