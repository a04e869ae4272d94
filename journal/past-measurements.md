# Past measurements

These are the full accounts of the runs that the manual reported for release 0.2 and during the work on 0.3, with their commits,
baselines and rooflines. [Performance](../docs/performance.md) has the current figures.

## Latency

Submit-to-land latencies on this page are minutes of simulated time at commit `fdacfdc`. The simulator is deterministic, so they
do not depend on hardware. `benchmarks/run latency` prints the first two tables and writes the plots.
Workloads describes the profiles; `peak` is 1,200 changes an hour with a budget of 800.

### The default policy

Six hours of arrivals (eight for `overload`), medians of seeds 101 to 105. The policy was tuned on seeds below 100.

| Profile | p50 | p99 | Worst p99 | False rejections | Build minutes per change |
| --- | --- | --- | --- | --- | --- |
| `peak` | 37.0 | 52.7 | 56.8 | 0.006% | 40.5 |
| `sparse` | 20.3 | 34.0 | 37.6 | 0.006% | 39.2 |
| `fail-fast` | 29.4 | 42.4 | 50.9 | 0.011% | 40.3 |
| `high-failure` | 32.5 | 45.4 | 48.3 | 0.003% | 40.5 |
| `flaky` | 38.9 | 57.5 | 63.5 | 0.014% | 40.6 |
| `flaky-targets` | 40.3 | 61.8 | 82.8 | 0.098% | 40.6 |
| `many-targets` | 34.7 | 49.7 | 58.7 | 0.000% | 40.5 |
| `opaque` | 37.8 | 54.9 | 60.2 | 0.011% | 40.5 |
| `low-budget` | 49.5 | 78.0 | 80.3 | 0.008% | 29.6 |
| `prerequisites` | 38.2 | 54.7 | 57.1 | 0.006% | 41.1 |
| `bursts` | 43.3 | 68.0 | 82.9 | 0.005% | 39.7 |
| `overload` | 52.9 | 108.5 | 110.8 | 0.005% | 34.1 |
| `backlog` | 86.2 | 134.2 | 145.1 | 0.006% | 31.1 |
| `drift` | 36.7 | 72.3 | 77.7 | 0.011% | 42.5 |
| `failure-waves` | 39.3 | 61.7 | 67.2 | 0.006% | 40.3 |
| `long-stacks` | 39.7 | 56.4 | 72.1 | 0.000% | 41.1 |
| `wide-changes` | 36.2 | 51.6 | 55.0 | 0.000% | 40.2 |
| `flaky-periods` | 43.6 | 76.7 | 79.3 | 0.131% | 41.8 |
| `variable-durations` | 38.5 | 56.8 | 68.3 | 0.006% | 40.2 |
| `multi-target-failures` | 37.6 | 51.2 | 55.7 | 0.008% | 40.8 |

### Against the baselines and the oracle

p99 over two hours of arrivals, seed 101. The three baselines fall ever further behind, so their figures grow with the length
of the run. The oracle knows every outcome, and has no budget and no flakes.

| Profile | `oracle` | `adaptive` | `best-first` | `single-path` | `no-speculation` |
| --- | --- | --- | --- | --- | --- |
| `peak` | 25 | 45 | 362 | 493 | 3,711 |
| `sparse` | 25 | 34 | 55 | 138 | 749 |
| `fail-fast` | 25 | 40 | 269 | 386 | 3,522 |
| `high-failure` | 25 | 43 | 325 | 480 | 3,529 |
| `flaky` | 25 | 62 | 392 | 380 | 3,930 |
| `flaky-targets` | 25 | 51 | 490 | 577 | 3,876 |
| `many-targets` | 25 | 51 | 275 | 400 | 3,505 |
| `opaque` | 25 | 49 | 535 | 701 | 3,711 |
| `low-budget` | 25 | 60 | 381 | 494 | 3,711 |
| `prerequisites` | 25 | 47 | 332 | 431 | 3,697 |

### Load and budget

Four hours of `peak`, seed 101. Beyond about 1,500 changes an hour, a budget of 800 no longer keeps up.

### Real histories

The newest commits of four public repositories at 1,200 changes an hour, with `peak`'s failure rates and a budget of 800. Each
cell is the median p99 of seeds 101 to 103, with the worst in parentheses. The seeds share the commits and differ in the
drawn failures and durations.

```sh
mergeq workload import REPOSITORY --revision REVISION --mean-dependencies 13 --seed 101 --output history.jsonl
mergeq simulate history.jsonl
```

| Repository | Revision | Failed targets named | With `--report-failed-targets false` |
| --- | --- | --- | --- |
| golang/go | `371ba8d4f3` | 55.4 (63.4) | 59.6 (64.6) |
| quarkusio/quarkus, with `--exclude ^bom/` | `38855051367` | 55.2 (57.6) | 56.6 (57.0) |
| rails/rails | `5c688a301dc` | 59.4 (79.5) | 55.3 (92.0) |
| SerenityOS/serenity | `3e9d735d577` | 69.3 (88.2) | 65.6 (79.4) |

### Calibration

`benchmarks/run calibration` samples every pending change's predicted risk of not landing every two minutes, and compares it
with the outcome, on seed 101.

| Risk up to | `peak`: predicted | observed | `opaque`: predicted | observed |
| --- | --- | --- | --- | --- |
| 1% | 0.11% | 0.05% | 0.10% | 0.05% |
| 3% | 2.13% | 2.52% | 2.12% | 2.67% |
| 10% | 5.64% | 5.38% | 5.62% | 5.48% |
| 30% | 14.23% | 14.20% | 14.27% | 14.79% |
| 70% | 47.93% | 43.98% | 50.12% | 44.90% |
| 95% | 85.40% | 85.10% | 85.04% | 84.22% |
| 100% | 99.23% | 98.84% | 99.17% | 99.56% |

### A cluster against the simulator

These are single runs at commit `1a8ccf1`, with JDK 17 on 10 cores of a shared AMD EPYC virtual machine. The leader was killed
with `kill -9` after 95 s. At this speedup, each second of a failover counts as two minutes.

```sh
mergeq workload generate peak --seed 101 > peak.jsonl
mergeq cluster up
mergeq replay peak.jsonl --speedup 120
```

| Run | p50 | p99 |
| --- | --- | --- |
| `mergeq simulate peak.jsonl` | 35.7 | 47.8 |
| Cluster | 35.7 | 47.8 |
| Cluster, leader killed halfway | 35.8 | 47.8 |

## Planner performance

Each figure is the median of three runs, with the worst in parentheses; bold ones miss their target. Commit `d4d5655` and the
baseline, commit `7b4511f`, ran alternately on a 32-core AMD EPYC virtual machine with OpenJDK 17. The ratio compares the two
default policies: `adaptive`, and the baseline's `best-first`, which does no inference and falls hours behind.

| Benchmark | Target | Roofline | `adaptive` | `best-first` | Baseline | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| Cold round: 300 heads, 800 builds | 0.5 ms | 0.2 ms | 0.43 ms (0.43) | 0.25 ms (0.27) | 0.37 ms (0.39) | 1.2 |
| Cold round: 3,000 heads, 8,000 builds | 7 ms | 2 ms | 6.5 ms (6.9) | 3.4 ms (4.6) | 5.0 ms (7.5) | 1.3 |
| Refill one slot: 300 heads | 20 µs | 3 µs | 7.1 µs (8.4) | 9.3 µs (10.2) | 13.5 µs (14.1) | 0.5 |
| Refill one slot: 3,000 heads | twice the row above | 3 µs | 12.4 µs (**18.1**) | 11.5 µs (13.1) | 15.7 µs (16.1) | 0.8 |
| Whole round, p99 over `peak` | 5 ms | | 0.96 ms (0.98) | | 0.26 ms (0.29) | 3.7 |
| Whole round, p99 over `scale-10x` | 25 ms | | 0.74 ms (0.93) | | 0.24 ms (0.25) | 3.1 |
| `mergeq simulate`, six hours of `peak` | 10 s | | 9.0 s (**13.3**) | | 7.4 s (7.5) | 1.2 |
| `mergeq simulate`, `scale-10x` | 120 s | | 36 s (45) | | 65 s (71) | 0.6 |

The cold rounds have no margin, because they depend on the cache that the host's other tenants leave. On another such machine,
commit `fdacfdc` took 0.49 ms (**0.61**) and **7.4 ms** (**7.4**). JMH uses G1; on a third, with a coordinator's collector as in
the second command below, that commit took 0.46 ms (0.48) and **7.3 ms** (**7.3**).

Two reference planners show what the design saves at 300 heads. Scoring every path takes 29 ms (31). A `best-first` planner that
recomputes everything takes 653 µs (750) per refill. `PlannerOracleTest` checks that `best-first` agrees with both.

### Run the benchmarks

```sh
benchmarks/run jmh 'ColdRound|Refill|Eager'
benchmarks/run jmh ColdRound -p policy=adaptive \
  -jvmArgsAppend '-XX:+UseShenandoahGC -XX:+UseTransparentHugePages -Xms2g -Xmx2g -XX:+AlwaysPreTouch'
./mergeq workload generate peak --seed 202 > peak.jsonl     # also scale-10x
benchmarks/run planner-rounds peak.jsonl --policy adaptive
time ./mergeq simulate peak.jsonl
benchmarks/run planner-backlog
```

The two `scale-10x` commands and `planner-backlog` ran at once. The baseline has no `benchmarks` module: put its `core` and
`planner` jars first on the class path of the benchmarks, which is `.build/benchmarks-HASH/*`.

- **Cold round** times the first `planRound` of a new planner, with 10 to 16 dependencies per head. The planner's
  constructor, which does the work of each submission, is not timed; for `adaptive` it takes longer than the round.
  The setup raises the budget by the policy's reserve, and fails unless the round funds exactly the stated count.
- **Refill** times a cancel request, the worker's report, the round and the funding, including the state machine. Its
  clock stands still, so it excludes the periodic evaluation of all heads.
- **Whole round** times `planRound` and every `observeTransition` since the previous round, from a cold JVM. The slowest
  round took 31 ms on `peak` and 89 ms on `scale-10x`.

### Long queues

`planner-backlog` times each step that holds the planner's thread, with `adaptive` and 800 slots. A submission or result
includes the state machine. The table gives the p99. The slowest single step, with compilation and garbage collection
included, took 173 ms.

| Step | 10,000 pending changes | 1,000 changes that all conflict |
| --- | --- | --- |
| Submission | 0.36 ms (0.47) | 0.82 ms (1.17) |
| Build result | 2.4 ms (2.9) | 3.9 ms (6.6) |
| One `prepareRound` | 0.56 ms (0.73) | 1.3 ms (1.3) |
| `planRound` | 0.05 ms (0.06) | 0.26 ms (0.35) |

### Roofline

These are estimates for `adaptive` from operation counts, at 3 GHz with all data in cache.

| Work in a cold round of 300 heads | Count | Cycles each | Time |
| --- | --- | --- | --- |
| `exp`, `log` and `pow`: 15 per head, 3 per path | 7,800 | 35 | 0.09 ms |
| Dependency edges: two passes of 8 points, six scalar passes | 3,900 | 50 | 0.07 ms |
| Heap updates of 8 levels | 1,400 | 80 | 0.04 ms |

A refill evaluates one head, about 1 µs, and its three commands incur about 20 cache misses of 100 ns. A whole round
lies between a refill and a cold round of the queue; the simulations have no roofline of their own.

### Profile of the cold round

These are async-profiler's CPU samples within `planRound`, at commit `bd26122`. To collect them, add
`-prof async:libPath=LIBRARY` to the JMH command.

| Stage, at 3,000 heads | Share |
| --- | --- |
| Funding: the heap, and enumerating and valuing each funded head's next path | 45% |
| Delay curves | 20% |
| Creating each head's stream | 16% |
| Computing probabilities | 13% |

No method takes much more than a tenth. The journal lists what has been tried.

## Cluster performance

Every figure comes through the HTTP API of three coordinator processes with fsync on and simulated builds.
`benchmarks/run` lists the benchmarks. Other pages measure the planner,
10 million final changes, branch submission and landing on git.

Unless stated otherwise, the machine had 32 virtual AMD EPYC cores and JDK 17. At an estimated 0.25 ms for a synced append and
0.04 ms for a loopback round trip, the roofline of one commit through a follower (one sync, three round trips) is 0.4 ms.
The baseline is commit 7b4511f with its default policy. `--mergeq FILE` measures another checkout.

### Latency and memory

```sh
benchmarks/run cluster-load --warmup 45 --duration 25 --seed 121     # also seeds 122 and 123
```

`cluster-load` sends `scale-10x` at speedup 60 in an open loop: 200 submissions a second, about 7,000 pending changes and
7,600 running builds. It checks the event log against the promises. Commit 3f0fcfa and the baseline ran alternately.

| Measure | Goal | Runs 1, 2, 3 | Roofline | Baseline, runs 2 and 3 | Ratio to the baseline |
| --- | --- | --- | --- | --- | --- |
| Submit acknowledgement, p99 | 20 ms | 12.2, 13.9, 15.6 ms (p50 4 to 5) | 0.4 ms | 10.4, 11.3 ms | 1.3, 1.4 |
| Deciding result on the worker to a client that reads the landing, p99 | 50 ms | 40, 22, 25 ms (p50 9 to 10) | 0.4 ms | 26, 42 ms | 0.8, 0.6 |
| Worker's peak resident memory, without TLS | 128 MiB | 107 MiB in each | An estimated 70 MiB for a bare gRPC client | 102 MiB | 1.05 |

No request failed at 3f0fcfa. The baseline stalled and gave no result in run 1, and failed 7 requests in run 3. It landed less
than half as many changes in the sample.

The leader used 2.1 to 2.4 cores and 1.4 GiB of resident memory. Coordinators run on the Shenandoah collector. On a JDK without
it, such as Oracle's, they use G1, which needs less memory but missed the acknowledgement goal.

### Refunds

```sh
benchmarks/run cluster-refund --warmup-trials 15 --trials 35     # also with --one-target
```

A defective change and 200 dependents fill the budget. A trial lasts from the failure on its worker until the cancelled builds
have stopped and as many new builds have started. The goal is 100 ms at p99, and the roofline is 1.6 ms: four commits.
These runs are of commit 203817a, with 16 cores for each command. Every refunded slot was respent.

| Dependents | Slots refunded by one failure | p50 in runs 1, 2, 3 | Slowest of 35 trials |
| --- | --- | --- | --- |
| Independent of each other | 200 | 53, 51, 38 ms | **135**, 94, 52 ms |
| All on one target | 158 on average; the confirming failure refunds the rest | 60, 53, 43 ms | **116**, 95, 61 ms |

Run 1 missed the goal. The virtual cores waited 608, 338 and 8 s in total for their host in the three runs, so only run 3 had
the machine to itself. With all 11 nodes on 6 cores, the one-target case missed it in four of six shorter runs at a5fcc02.
The baseline cannot run this benchmark, because it has no batch submission.

### Saturation

```sh
benchmarks/run cluster-saturation --warmup 35 --duration 20 --rates 600,800,1200 --seed 111     # also seeds 112 and 113
```

With default flags, commit 8d526e9 sustains 800 submissions a second, which is 240 times the 12,000 an hour that it is designed
for, and fails at 1,200. With `--rates 100,200`, the baseline sustained 100 in two of three runs and 200 in one of three, so the ratio is 4 to 8.

| Submissions a second | Acknowledgement p99 | Result to landed p99 | Leader's cores | State thread | Planner thread |
| --- | --- | --- | --- | --- | --- |
| 600 | 162, 21, 21 ms | 372, 50, 35 ms | 3.5 to 3.6 | 29 to 35% | 49 to 61% |
| 800 | 341, 42, 30 ms | 270, 60, 62 ms | 4.2 to 7.0 | 41 to 43% | 65 to 79% |

In run 1 the virtual cores waited 1,176 s for their host, against under 9 s in the others, and the backlog grew at 800 too.

At 1,200 the queue reaches its limit of 20,000 pending changes and answers `queue_full`. With `--rates 1200`, commit 8cff56d
accepted 43, 38 and 46% of the measured submissions:

| Response | p50 | p99 |
| --- | --- | --- |
| Acknowledgement | 10, 11, 10 ms | 217, 218, 515 ms |
| Refusal | 5 ms in each | 1,625, 766, 595 ms |

The leader then uses 8.7 cores and 1.9 GiB, its planner thread is 72 to 77% busy, and slots go unused: at most 9 builds ran at
the end of each run.

### Every change on one target

`benchmarks/run cluster-shared-target`, with a budget of 800 and builds of 5 s. This is one run on a machine under other load.

| Pending changes | Leader's live heap | Builds running | Reading the last change, p99 |
| --- | --- | --- | --- |
| 1,000 | 29 MiB | 299 | 75 ms |
| 4,000 | 39 MiB | 596 | 26 ms |
| 9,800 | 55 MiB | 790 | 23 ms |

`benchmarks/run shared-target --pending 4000` measures the state machine alone, with a passed build for every change. In
three runs, p99 was at most 0.15 ms for a submission, 0.9 ms for a funding and 15 ms for a cancellation. Moving a change past
all the others took up to 0.11 s, and landing all of them at once up to 0.13 s.

### Urgent changes

`benchmarks/run urgency --interval N` simulates `peak` with every Nth change urgent. Each range covers three seeds.

| Urgent changes an hour | Their latency in build durations, p50 | p90 | p99 of all changes, minutes |
| --- | --- | --- | --- |
| 1 | 1.00 | 1.00 | 57 to 62 |
| 6 | 1.00 | 1.5 to 2.0 | 56 to 66 |
| 30 | 1.3 to 1.6 | 2.3 to 2.7 | 61 to 75 |

Without urgent changes, the median p99 of these seeds is 54 minutes.

### Restart beside a dead coordinator

Each coordinator had its own virtual machine, with TLS, under `fault-tests/run load`: `peak` at 20 times real speed. The leader lost
its power and its network. From 30 s later, others lost their power and were started again. The table gives the seconds from that
start until `GET /readyz` answered 200; the goal is 15 s for one restart. Each row is one run, and the machines' speeds vary.

| Coordinators | Cores each | Intact disk | Empty disk | Old disk | All live ones at once, slowest | The dead one returns |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 4 | 7.6 | 7.0 | 7.4 | 7.1 | |
| 5 | 4 | 9.2 | 8.3 | 10.2 | 9.4 | 11.5 |
| 3 | 2 | 8.8 | 13.2 | 13.3 | 17.3 | 16.2 |
| 5 | 2 | 9.2 | 12.4 | 8.8 | 16.1 | 21.7 |

The first start of the empty cluster took 6 to 10 s on the same machines. `mergeq verify` found no violation.
`fault-tests/run dead-coordinator [--coordinators 5]` runs the first three restarts on one machine.

### Many readers

`benchmarks/run cluster-readers --warmup 10 --duration 15` keeps 10,000 changes pending and submits 20 more each second,
without retries. It then adds 4,000 open pages and 4,000 waiting clients, which send 5,900 reads a second. Three coordinators
and the load generator shared 32 AMD EPYC cores.

| Measure | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Failed submissions and reads | 0 | 0 | 0 |
| Submission p99 without readers | 20 ms | 20 ms | 26 ms |
| Submission p99 with readers | 44 ms | 47 ms | 52 ms |
| Greatest age of a page's data | 2.99 s | 2.98 s | 3.01 s |
| Longest 5 s poll | 6.2 s | 6.2 s | 6.2 s |

### Ten million final changes

```sh
MERGEQ_JAVA_OPTS=-Xmx1g benchmarks/run cluster-history --history-dir /tmp/history --requests 500
```

Three coordinators hold 10 million final changes (2.8 GB) and 10,000 pending ones. One client alternates a submission and a
cancellation with six reads. The first run generates the history, in about 9 minutes; a run needs 20 GB of disk.

These are three runs on 12 cores of a busy 32-core AMD EPYC virtual machine with JDK 17. *Cold* means the
first 500 reads of each kind after a start, and *warm* the next 500; the page cache was not dropped. Each figure for reads is
that of the slowest of three kinds.

| | Runs 1, 2, 3 | Goal |
| --- | --- | --- |
| Largest live heap, with the planner's copy of the queue | 90 MiB in each | 1 GiB |
| From SIGKILL until ready again, slowest coordinator | 5.6, 4.9, 11.8 s | 15 s |
| Warm status, p99 | 4.9, 4.3, 11.1 ms | 20 ms |
| Warm list of 100, p99 | 6.2, 5.8, 14.0 ms | 20 ms |
| Cold status, p99 | 16.8, 15.9, 14.8 ms | 20 ms |
| Cold list of 100, p99 | 22.7, 21.2, 22.8 ms | 20 ms: missed |
| Two empty coordinators download the state | 32, 31, 31 s | |
| `mergeq backup` | 16, 9, 14 s | |

The roofline of a read through a follower is three loopback round trips, 0.12 ms. Cold reads run before the JVM has compiled
their code.

With `--final-changes 200000`, a coordinator lists one target's changes in 9.7, 9.1 and 9.1 ms at p99 when warm, and in 16.8, 18.5
and 14.8 ms when cold, on all 32 cores of an idle machine. The slowest cold list of those runs took 27.7, 49.5 and 22.7 ms at p99.

### 1,000 workers

Both runs replay three hours of `scale-10x` (about 36,000 changes, budget 8,000) at speedup 20, over TLS, with 10 slots per
worker. The goal is a p50 and a p99 within 20% of `mergeq simulate` at the same commit. `mergeq verify` found no violation in
the records of the client, the coordinators and every worker. Neither run lost quorum, so neither checks P4. The
baseline cannot repeat them, because it has no `mergeq verify`.

| Run | Commit | Submit to land, p50 and p99 | Simulator | Difference |
| --- | --- | --- | --- | --- |
| 1,000 sessions on one machine | 21fe771 | 44.3 and 56.1 min | 44.7 and 56.2 min | 1% |
| 1,000 machines, with faults | 090aef6 | 47.1 and 58.1 min | 44.6 and 54.9 min | 6% |

#### One machine

```sh
./mergeq workload generate scale-10x --seed 31 > scale.jsonl
benchmarks/run cluster-sessions scale.jsonl NEW_DIRECTORY
```

This runs the workers in four JVMs, and pauses them for 3 s at peak so that all reconnect at once. On 12 cores of a shared AMD EPYC
virtual machine, the leader kept its term and suspected no session. In the 10 s after the pause, requests took 9 ms at p50, 43 ms
at p99 and at most 58 ms.

#### 1,000 machines

At commit 090aef6, coordinators used G1 and planned on the state thread.
Three coordinators and the client had 8 virtual cores each (the coordinators' were AMD EPYC), and 996 workers had one. The
network was a software tunnel with round trips of 2 ms or more, and processor speeds can differ twofold between machines.
The workload's seed was not recorded.
Deploy the cluster, replay, collect the workers' data directories in `records`, and verify:

```sh
mergeq replay WORKLOAD --speedup 20 --history records/history.jsonl
mergeq verify records --clock-tolerance-ms 100
benchmarks/scripts/slowest-requests records/history.jsonl --start-ms FAULT_TIME --seconds 90
```

After 299 s the leader was killed, and 100 workers lost power at about the same time. The old leader restarted 30 s later.

| Time after the kill | Event | Slowest request |
| --- | --- | --- |
| 0.8 s | A new leader is elected | 1,443 ms |
| 11 to 12 s | The 100 lost workers are suspected. No other worker ever is | |
| 36 s | The old leader has restarted | 278 ms |
| 65 to 68 s | The lost workers' leases expire, which releases 802 slots | 452 ms |

The 6,011 requests of the first 90 s took 17 ms at p50 and 71 ms at p99.

### False rejections under faults

`mergeq simulate incidents peak --seeds 11-20 --check --json` gives these medians in simulated minutes, on any hardware.

| Profile | False rejections per run of 7,100 changes | p50 | p99 | Worst p99 | `fail_p95_min` |
| --- | --- | --- | --- | --- | --- |
| `incidents` | 0, and at most 1 | 38.5 | 72.7 | 99.4 | 62.6 |
| `peak` | 0, and at most 1 | 38.5 | 54.6 | 64.6 | 49.8 (release 0.2.0: 48.4) |

Two replays of `peak` (`mergeq replay --speedup 120`) ran on 3 coordinators and 100 workers of `benchmarks/run worker-pool`, on
one shared 32-core machine. Five workers had an executor that was modified to fail every build at once. All five were
quarantined, and the runs falsely rejected 0 of 7,235 and 1 of 7,221 changes.

### Pull requests

`benchmarks/run pull-requests` starts 1,200 scenarios an hour. Each row is one run on a shared 32-core machine whose load was about 75, and
at times 400 in the last row. Every pull request reached its expected state. The goals for p99 on Gitea without faults, 3 s and 10 s, were missed.

| Options | Pull requests | Label to queued, p50 and p99 | Passed build to shown as merged, p50 and p99 |
| --- | --- | --- | --- |
| `--fault-interval-s 0 --seed 2` | 321 | 1.3 s, 7.4 s | 3.7 s, 25.5 s |
| None: a fault about every 50 s | 327 | 3.4 s, 15.6 s | 6.0 s, 19.9 s |
| `--github --no-buildbot --scenarios 600 --build-s 45 --budget 60 --fault-interval-s 300` | 651 | 4.5 s, 31.4 s | 7.8 s, 18.8 s |

The second delay starts when the change's build has passed and its dependencies are decided. In 32 minutes, the run on the GitHub test server used 1,693 REST requests,
911 GraphQL points and at most 6 pushes a minute. That server refused 12 writes and 45 git reads for exceeding its limits per minute and per second.

## Branch submission

`benchmarks/run submission` times submissions through the HTTP API on a repository of 200,000 files and 2,000 targets, while
changes land. The goal is a p99 under 1 s. With commit b015b51, 32 idle AMD EPYC cores, a local remote and `--seed` 51, 52 and 53:

| Options | p50, ms | p99, ms |
| --- | --- | --- |
| `--rate 3 --changes 100` | 322, 304, 306 | 432, 418, 459 |
| `--rate 10 --changes 200` | 303, 315, 294 | 395, 511, 423 |

A submission is one fetch and one push, so a slow remote adds its own time. With 30,000 refs on the remote, or a new SSH connection
for each command, the goal is missed. The server reads every ref in each push, unless its
`receive.hideRefs` lists those that nobody pushes, such as `refs/pull`. A target command adds its run time and the parsing of its output.

`benchmarks/run merge-bases` times `mergeq submit` for branches with 53 merge bases in 20,000 commits. With commit dad1a4a, 32 AMD EPYC
cores and seeds 41 to 43, it took 1.1 to 1.5 s, against 0.7 to 0.9 s for an ordinary branch.

## Landing

`benchmarks/run landing` times 200 changes on 200,000 files, from `mergeq resume` until the remote has them. The goal is 10 s.
Three runs with `--rounds 1` took 3.1, 2.8 and 2.7 s (commit d1dd61f, 32 idle AMD EPYC cores, a local remote).

## Land-time estimates

Median error as a share of the actual latency, from `benchmarks/run estimate-error --profiles peak,overload,flaky`
(virtual time, seeds 101 to 103, commit `21fe771`). The figure in parentheses is the error of guessing the run's median latency.

| Age of the change | `peak` | `overload` | `flaky` |
| --- | --- | --- | --- |
| At submission | 13.1% (15.1%) | 22.2% (36.0%) | 17.5% (16.9%) |
| 10 minutes | 15.6% (15.0%) | 17.5% (36.1%) | 20.8% (17.0%) |
| 20 minutes | 6.8% (12.7%) | 11.1% (33.5%) | 18.2% (14.6%) |
| 30 minutes | 0.0% (9.8%) | 7.0% (29.8%) | 5.4% (11.2%) |

At submission on `peak`, the 90th percentile of the error is 33% (101%), and 70% of changes land within the range.

## Faults

Each scenario ran once, with seed 1 and default timings, on an otherwise idle 8-core
AMD EPYC virtual machine with JDK 17. No check was violated.

| `fault-tests/run` | Commit | Fault | Result |
| --- | --- | --- | --- |
| `failover --speedup 60` | `b015b51` | Leader killed, 20 trials | A submission succeeds after 0.91 s at the median and 1.30 s at worst |
| | | Leader paused, 20 trials | 1.62 s at the median and 2.52 s at worst. None of the run's 30,152 builds is lost |
| `quorum-loss --speedup 30` | `b015b51` | No quorum for 30 s, 4 times | None of 8,212 builds is lost |
| `dead-worker` | `b015b51` | 4 workers killed in turn | All 1,483 unrefuted paths run elsewhere within 10.1 s |
| `random` | `b015b51` | 162 faults of 19 kinds in 30 minutes | 118,781 responses and 48,414 builds match the log, and every slot returns |

Continuous faults cost throughput: `random` leaves a backlog of about 6,700 changes, which drains in 13 minutes. A dead worker's
slots stay charged until its lease expires.

### On separate machines

`fault-tests/run load records --seconds 500` ran at commit `b015b51` with seed 1 on
seven AMD EPYC virtual machines: 3 coordinators and a client with 4 cores each, and 3 workers with 2.
The replay's checks and `mergeq verify records --strict --clock-tolerance-ms 100` found no violation. Neither did the audit's
checker, with the same tolerance, in a second cluster that landed git branches on the same machines.

| Faults | Result |
| --- | --- |
| 4 partitions, 10% packet loss, disks at 50 operations a second, and power loss on each coordinator, on a worker, and 4 times on all coordinators | 31,313 responses and 11,792 builds match the log |
| 13 power losses on all coordinators, with one clock an hour ahead and one an hour behind | 24,000 responses and 11,336 builds match the log. Commits resume 7 to 11 s after the processes start |

### Audit

At commit `b015b51`, `audit/run` found no violation of its 55 properties in six scenarios, with simulated builds
and with git, for seeds 1 to 3. The 36 runs had 1,012 faults, 818,787 requests and 46,786 changes. Each had an 8-core AMD EPYC
virtual machine to itself.

The audit's journal lists every run, including those that failed on earlier commits, and what
no run exercised.

## Details that the manual omits (release 0.4)

These are minutes of simulated time with the default policy, so they do not depend on hardware. Each is the geometric mean over seeds from
5,001, on which no parameter was fitted. `peak` is 1,200 changes an hour with a budget of 800, and `mixed` is an ordinary day with every
cause of failure at once; Simulation describes the profiles. The workloads came from the reference generator with
which the goals were set, and an independent checker accepted ten event logs of each profile. `mergeq simulate PROFILE --seeds 5001-5224`
draws other samples of the same profiles, so its figures differ slightly. The change in p99 is paired by seed, with its standard error.
Release 0.3 ran 25 seeds of `late-outage`. These runs predate the hold of a change whose prerequisite is held.

On four seeds of `peak` and `layered`, 83% and 80% of the changes that failed for a conflict named the other change or listed it as a
candidate, and none named a wrong one. On an idle queue, 34 to 39% of the changes whose defect fails half of the builds land.
A replay of one seed of `mixed` on a local cluster at 120 times its speed had a p99 of 56.9, against 55.5 in the simulator. These three
results predate the last fit of the parameters.

The table uses no hints. Hints on half of the defects, a tenth of them wrong, change p99 on 100 seeds of `mixed`
by -0.5% (1.5). Hints that are all wrong change it by +0.3% (1.0).

Constructing a planner and planning its first round for 3,000 changes takes **66 ms** in release 0.3, in one run on a busy machine
(`benchmarks/run jmh ColdRound`). The goal was a third of the 41 ms that release 0.2 takes on an idle one.

`benchmarks/run cluster-load --rate 100 --workers 4 --warmup 40 --duration 15 --seed 231` (also 232 and 233) keeps about 4,500 changes pending, with all nodes on 8 cores.
`--rate 240 --workers 8 --warmup 45` keeps about 7,800 pending, on 16 cores. The two versions ran alternately, beside other benchmarks. The roofline of a commit is one sync and three round trips, 0.4 ms.

| Measure | Rate | Goal | Result | Release 0.2 |
| --- | --- | --- | --- | --- |
| Acknowledgement of a submission, p99 | 100 | 20 ms | **78, 126, 107 ms** | **37, 36, 34 ms** |
| | 240 | 20 ms | **59, 38, 24 ms** | 14, 12, 13 ms |
| Deciding build result until a client reads the landing, p99 | 100 | 50 ms | **102, 103, 101 ms** | 38, 38, 37 ms |
| | 240 | 50 ms | **151, 76**, 26 ms | 18, 13, 29 ms |
| The leader's cores | 100 | | 2.4, 2.2, 2.5 | 1.9, 1.9, 2.0 |
| | 240 | | 3.4, 3.0, 3.0 | 2.3, 2.4, 2.4 |

Counting the warm-up, some requests failed in three of the six runs, and in none of release 0.2. In the first minute, the JIT compilers take over half of the coordinators' CPU time.
The leader uses 1.2 GiB at the lower rate.

The runs at 240 a second give these elapsed times on the state threads. The goal is that at most 0.1% of the commands take over 2 ms, apart from cascades, which have more than 10 events.

| Command | Count | Mean | Over 2 ms |
| --- | --- | --- | --- |
| Submit a change | 31,958 | 0.07 ms | 0.04% |
| Cancel a change | 247 | 0.13 ms | **0.4%** |
| Fund a build | 99,558 | 0.10 ms | **0.14%** |
| Fund a check | 63 | 0.94 ms | None |
| Preempt a build | 36,999 | 0.01 ms | 0.02% |
| Finish a build or check | 100,029 | 0.02 ms | 0.02% |
| Fail a change | 1,208 | 0.84 ms | **7.8%** |
| Cascades | 422 | 3.7 ms | 41% |

In `benchmarks/run cluster-saturation --warmup 35 --duration 20 --rates 600,800,1200 --seed 111`, the cluster sustained 800 submissions a
second in two of three runs, with an acknowledgement p99 of 341, 42 and 30 ms (release 0.2). A cluster whose planner falls behind
refuses new changes with `queue_full`. That does not yet keep its slots busy: builds start in bursts, between which
none may run. These are `cluster-load --rate 1200 --warmup 35 --duration 20` on 24 cores, with seeds 231 to 233:

| Measure | Result | Release 0.2 |
| --- | --- | --- |
| Builds started in 20 s | 16,101, 16,683, 24,056 | 15,976, 16,095, 16,017 |
| Events a second | 2,795, 3,578, 3,294 | 2,566, 2,595, 2,398 |
| Pending at the end | 19,962, 13,241, 14,398 | 19,839, 19,627, 20,056 |
| Accepted submission, p99 | 321, 1,648, 1,675 ms | 114, 498, 723 ms |
| Refusal, p50 | 14, 9, 113 ms | 6, 5, 6 ms, with the warm-up |
| Refusal, p99 | 1,972, 1,357, 1,784 ms | 714, 646, 893 ms, with the warm-up |

One run replayed 36,289 changes over TLS on separate virtual machines. Three coordinators
and the client had 8 cores each, and 200 machines with one core ran five workers each. Round trips took 2 ms or more through software
tunnels, and processor speeds can differ twofold.

After 4 minutes the leader was killed for 30 s, and 100 workers lost power for good. After 7 minutes the coordinators were cut off from each
other for 20 s. All six promises held. Submit-to-land latency was 49.9 minutes at p50 and 63.1 at p99, against 45.3 and 58.3 in the
simulator, which has no faults. The goal is a difference of at most 20%.

`benchmarks/run build-caches --baseline PROGRAM` compares builds with warm caches with those of release 0.3, whose builds shared one writable
cache. On two slots, Maven builds of 4 s and Bazel builds of 7 s take as long. Make builds of 1.2 s with ccache have ratios of 1.06, 1.03
and 0.99, against a goal of 1.2.

In 10.6 minutes, the last run used 523 REST requests and 566 GraphQL points, with at most 6 pushes a minute and 12 git reads a second.
The test server refused nothing.

This builds 300 pull requests while landing is paused, queues 800 of `peak`, resumes, and labels 360 more at 1,200 an hour. It prints when to start the
nodes and when to kill the leader. `--no-buildbot --queued 20` alone runs on one machine.

These figures are **one run**, whose builds slept for 4.5 to 9.4 minutes instead of 12 to 25. It had 50,000 refs, mostly empty files, and no stacks. Gitea 1.25.5 with
PostgreSQL and each worker had a virtual machine with 8 cores, and each coordinator one with 4. The followers were restarted, the leader was killed with 714 changes
pending, and one worker's machine was lost. Of 1,460 pull requests, the 1,396 without an active defect landed and showed as merged.

**Unmodified Gitea does not sustain this load.** After each push to the mainline, it creates a temporary repository for every open pull request, even with
`DELAY_CHECK_FOR_INACTIVE_DAYS = 0`. Its load average reached 77. After 11 minutes its temporary directory was made read-only, which also disables its check for conflicts.
Its `core.alternateRefsPrefixes` was also set during the run, and the coordinators were upgraded before the kill.

| Measure | Goal | Whole run | From a minute after that |
| --- | --- | --- | --- |
| Label to land, p99, against the simulator's 25.5 minutes (24.5 to 27.8 on nine seeds of flakes) | Within 10% | 26.6 minutes | |
| API requests per landed pull request | 30 | 26, and 18 of git | |
| API requests an hour while idle | 2,000 | 1,370, and 290 of git | |
| API requests in the two minutes after the kill | | 2,068 | |
| Label to queued, p50 and p99 | 3 s | 1.9 and **8.3 s** | 1.0 and **3.5 s** |
| Passed build to shown as merged, p99 | 10 s | **40 s** while Gitea was saturated | **14.5 s** |
| Funding to the command in a slot that was used before, p50 and p99 | 3 s | 1.5 and **8.0 s** | 1.8 and **8.7 s** |
| 300 changes from ready to the mainline | 5 s | **10.7 s** | |

The 300 showed as merged after 33 s. An idle Gitea needs 7.9 s for the 1,200 reads of their check before landing, sent by `curl`.
