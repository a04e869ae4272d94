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

## Figures of releases 0.2 to 0.6, as first published with 0.6

`benchmarks/run` lists the benchmarks. Unless a section says otherwise, timings come through the HTTP API of three coordinators with
fsync on and simulated builds, on 32 virtual AMD EPYC cores with JDK 17. Three figures in a cell are three runs, and a bold figure misses
its goal. A figure that is marked with a release has not been measured since, and an unmarked one is of release 0.4.

### Submit-to-land latency

These are minutes of simulated time with the default policy, so they do not depend on hardware. `peak` is 1,200 changes an hour with a budget of 800, and `mixed` is an
ordinary day with every cause of failure at once; Simulation describes the profiles. Each figure is a geometric mean over seeds
that were not used for tuning. The workloads came from a separate generator, so `mergeq simulate PROFILE --seeds 5001-5224` gives slightly different figures.
Both releases ran the same seeds. The change in p99 has its standard error in parentheses, where that was measured.
An independent checker accepted ten event logs of each row but the last, because it requires fixed durations. `simulate --check` accepted ten runs of that row.

| Profile | Seeds | p50 | p99 | Goal | p99 of release 0.3 | Change | Maximum (in 0.3) | p95 time to fail | False rejections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `mixed` | 224 | 33.4 | 53.7 | 58 | 67.9 | -21.0% (1.7) | 63 (76) | 50 | 0.014% |
| `peak` | 224 | 37.0 | 51.5 | 52 | 53.1 | -2.9% (0.4) | 58 (60) | 48 | 0.006% |
| `late-outage` | 50 | 37.2 | 68.6 | 110 | 417.4 | -83.6% | 76 (429) | 62 | 0.005% |
| `prerequisites` | 84 | 39.3 | 55.7 | 58 | 76.8 | -27.5% | 63 (84) | 50 | 0.007% |
| `layered` | 84 | 33.3 | 49.8 | 50 | 53.2 | -6.5% (0.9) | 56 (59) | 45 | 0.003% |
| `stacks` | 84 | 34.1 | **53.05** | 53 | 55.6 | -4.6% (0.8) | 60 (62) | 46 | 0.004% |
| `wide-opaque` | 84 | 37.8 | 55.9 | 57 | 62.3 | -10.3% | 62 (68) | 52 | 0.010% |
| `flaky-hour` | 84 | 35.0 | 54.2 | 56 | 59.8 | -9.4% | 61 (66) | 48 | 0.004% |
| `hot-burst` | 84 | 40.3 | 67.4 | 68 | 71.6 | -5.9% (1.0) | 69 (74) | 61 | 0.004% |
| `bot-waves` | 84 | 42.4 | 70.2 | 73 | 77.6 | -9.6% (0.7) | 75 (83) | 66 | 0.004% |
| `root-edits` | 84 | 69.5 | **87.3** | 82 | 90.6 | -3.6% (1.2) | 91 (94) | 85 | 0.001% |
| `opaque` | 84 | 38.8 | 54.6 | 56 | 57.2 | -4.6% (0.8) | 61 (64) | 51 | 0.019% |
| `low-budget` | 84 | 54.6 | 74.7 | 75 | 79.4 | -5.8% (0.9) | 82 (87) | 68 | 0.007% |
| `sparse` | 50 | 20.3 | 34.0 |  | 33.7 | +1.0% | 46 (46) | 39 | 0.008% |
| `fail-fast` | 50 | 29.5 | 42.9 |  | 43.4 | -1.2% | 49 (50) | 38 | 0.003% |
| `high-failure` | 50 | 32.1 | 44.8 |  | 46.5 | -3.6% | 51 (53) | 40 | 0.007% |
| `flaky` | 50 | 37.2 | 52.8 |  | 55.0 | -4.0% | 60 (62) | 48 | 0.034% |
| `flaky-targets` | 50 | 39.2 | 56.1 |  | 60.6 | -7.4% | 65 (68) | 51 | 0.067% |
| `many-targets` | 50 | 35.0 | 49.4 |  | 50.8 | -2.7% | 56 (57) | 46 | 0.001% |
| `incidents` | 50 | 37.9 | 69.9 |  | 77.0 | -9.2% | 108 (114) | 70 | 0.002% |
| `intermittent` | 50 | 32.9 | 58.6 | 67 | 65.9 | -11.0% (2.5) | 72 (75) | 62 | 0.028% |
| `hot-overload` | 25 | 69.2 | 102.5 |  | 104.8 | -2.2% | 104 (106) | 98 | 0.003% |
| `peak`, 300 an hour | 50 | 20.1 | 28.1 |  | 28.6 | -1.7% | 35 (35) | 26 | 0.004% |
| `peak`, 1,600 an hour | 50 | 58.2 | 77.0 |  | 81.1 | -5.1% | 84 (89) | 70 | 0.007% |
| `mixed`, varying durations and early flakes | 100 | 35.2 | 54.6 |  | 67.9 | -19.5% (2.0) | 65 (76) | 53 | 0.017% |

The table is of release 0.4. On [paired seeds](verdicts-on-the-leader.md#measurements) of `mergeq simulate` from 20001, the current p50 and p99 are 37.0 and 52.1 on `peak`,
33.5 and 54.4 on `mixed`, and 30.1 and 56.7 on `intermittent` (200 seeds each). The p99 on `peak` is 0.3% (0.5) above that of release 0.4.

One seed of `mixed` in ten has a p99 above 70 minutes; the goal is 85. `peak` spends 42 build minutes per change. At 300 changes an hour the
planner uses the idle slots, and spends 95. On `intermittent`, 27 intermittent defects land per run (24 in release 0.3), and holds
delay failures: the p95 time to fail was 57 minutes in release 0.3.

One seed of `mixed` had a p99 of 67.8 on a real cluster at speedup 120, against 74.3 in the simulator. The goal is a difference of at most 20%.

The rest of this section and the next three sections predate the [last changes to the planner](policy-fit.md#constants-outside-the-fit). The row marked † also predates the `prerequisite_held` rule.

On ten seeds each of `peak` and `layered`, 86% and 80% of the changes that failed for a conflict named or listed the other change, and 0.2% named a wrong one.
On an idle queue, 34 to 39% of the changes whose defect fails half of the builds land.

The table uses no hints. Whether right or wrong, they do not measurably change the p99 of `mixed`.

These public histories were imported on their real module graphs with the failures of `mixed`, at 1,200 changes
an hour and 25 seeds each. To get 13 to 14 dependencies per change, each history is divided among 30 to 40 independent copies of its graph.
The goal is a change of -20%.

| Repository | p50 | p99 | p99 of release 0.3 | Change | Maximum (in 0.3) |
| --- | --- | --- | --- | --- | --- |
| Babel | 44.1 | 76.8 | 81.3 | **-5.5% (1.7)** | 112 (98) |
| Netty | 32.1 | 59.8 | 64.6 | **-7.5% (1.3)** | 87 (82) |
| ShardingSphere | 41.7 | 72.7 | 84.1 | **-13.5% (1.4)** | 105 (102) |
| Jest (used in the fit) | 31.5 | 62.2 | 68.4 | **-9.1% (1.7)** | 79 (82) |
| Trino (used in the fit) † | 36.0 | 73.1 | 83.0 | **-11.9% (1.4)** | 106 (106) |

#### With and without test reports

These are geometric means in minutes with their standard errors, on seeds from 40001 of the separate generator. Bold figures miss their goal. The workloads with
reports have `test_reports` and `fixed_cost_share` 0.6. `conflict-day`, `hot-conflicts` and `opaque-conflicts` add conflicts between
changes of one package, and `wide-flaky` adds edits of the root and intermittent defects.

| Profile | Seeds | p99 without reports | Goal | Seeds | p99 with reports | Goal |
| --- | --- | --- | --- | --- | --- | --- |
| `peak` | 19 | 51.0 (1.2%) | 53 | 10 | 46.3 (1.3%) | 48 |
| `mixed` | 19 | **58.8** (5.7%) | 55 | 18 | **55.4** (6.3%) | 49 |
| `conflict-day` | 19 | **73.3** (4.3%) | 68 | 10 | 53.6 (2.8%) | 56 |
| `wide-flaky` | 19 | 83.8 (4.1%) | 88 | 10 | **75.1** (5.2%) | 68 |
| `hot-conflicts` | 12 | 172.0 (11.3%) | 187 | 10 | 66.8 (1.8%) | 85 |
| `opaque-conflicts` | 12 | **82.8** (5.8%) | 82 | | | |
| `peak`, builds cannot be cancelled | 12 | 59.8 (2.1%) | 62 | | | |

The seeds of `mixed` differ widely: those with many edits of the root gain little from reports. The [journal](causes-per-test.md) has each idea's gain and what limits the missed rows.
A part of the gain comes from simulated flakes occurring later in a build than defects, which a real farm may not share.

### Under overload

These are simulated minutes of the default policy, which forms groups when one build per change needs too many slots.
The seeds were not used for tuning, except in the last two rows. `fixed_cost_share` is the part of a build's duration that the members of a group share. At most 0.03% of the changes were rejected falsely.

| Workload | Seeds | p50 | p99 (standard error) | Goal | p99 without groups, from earlier runs |
| --- | --- | --- | --- | --- | --- |
| `peak`, 400 slots | 8 | 63 | **103** (1.5%) | 100 | 172 |
| `layered`, 400 slots | 8 | 62 | **101** (2.5%) | 95 | 130 |
| `mixed`, 400 slots | 6 | 67 | **123** (3.8%) | 120 | 146 |
| `peak`, 200 slots | 6 | 106 | **194** (5.2%) | 190 | 542 |
| `peak`, 400 slots, `fixed_cost_share` 0.8 | 6 | 113 | **172** (3.5%) | 155 | 181 |
| `peak`, 400 slots, `fixed_cost_share` 0.5, which forms no groups | 2 | 126 | **186** (4.4%) | 160 | 181 |
| `peak`, 2,400 an hour | 3 | 75 | **125** (7.2%) | 120 | 322 |
| `layered`, 2,400 an hour | 3 | 75 | **125** (4.2%) | 120 | 188 |
| `mixed`, 2,400 an hour | 4 | | 162. Three unfinished runs had reached **147, 239 and 272** | No worse | 175 to 570 |
| A small team's queue | 100 | 72 | **153** (2.5%) | 140 | 234 |
| `peak`, 3,600 an hour, with test reports | 1 | 83 | 127 | 155 | 601 |
| `layered`, 3,600 an hour, with test reports | 1 | 92 | **146** | 125 | 440 |

Groups can make latency worse when many changes conflict. On 8 slots, a burst in which one change in ten has a conflict takes 20 to 30% longer than without groups.
Set `--max-group-size 1` on such a queue. [The journal](groups-capacity.md) says what limits each row.

One [replay](where-the-time-goes.md#twice-the-load-in-groups) of `peak` at 2,400 an hour on separate machines, with a leader kill, had a p99 of 137 minutes against 123 in the simulator, and passed `verify --strict`.
The goal is a difference of at most 20%.

`benchmarks/run overload` draws these for a tenth of `peak`, from the medians of three seeds.


### Slots per worker

The other simulated figures are of one worker with the whole budget. A verdict needs a pass on the worker that repeats the failure, and a worker with one slot
cannot pass a build meanwhile. With `worker_slots: 1`, `peak` has a p50 of 41.4 and a p99 of **63.9** minutes (40 seeds). With 2, 4 and 20 slots, p99 was 57, 56 and 53 (9 seeds).

`benchmarks/run latency-breakdown EVENTS` divides the latency of a run into phases. In [a replay of `peak` on 800 workers](where-the-time-goes.md), the steps between
processes took about 20 ms per build, and the leader was over half idle at 30 times the rate.

### Several queues on one budget

These are simulated minutes of 100 queues whose rates follow Zipf's law, with 1,200 changes an hour in total and a budget of 800. A small queue has under 1% of the changes. The burst is 3,000 changes of
low priority in ten minutes, in the largest queue. Each figure is a geometric mean over 24 seeds, or 12 with the burst. Release 0.5 ran all changes as one queue, on other seeds.

| Workload and measure | Goal | Result (standard error) | Release 0.5 |
| --- | --- | --- | --- |
| No burst: p99 | 34 | **37.0** (0.2) | 34 |
| No burst, budget 500: p99 of the small queues | 39 | 38.7 (0.5) | 38 |
| Burst: p99 of normal priority | 48 | 47.1 (0.6) | 149 |
| Burst: p99 of the small queues | 42 | 38.3 (0.8) | 126 |
| Burst: the maximum, of any priority | 270 | **347** (2.3) | 179 |

The [journal](queues-latency-limits.md) explains the two misses. Without a burst, the small queues' p99 is 35.3.
A burst of 20,000 normal changes in the largest queue left it at 31 (one seed). A planning round of all queues takes 4 ms at p99
(`benchmarks/run planner-rounds`), and 14 ms beside that burst.

#### 1,000 queues on real processes

`TMPDIR=/dev/shm benchmarks/run queues --rate 12000 --seconds 60 --idle-seconds 0 --faults` runs 1,000 queues of 200 git repositories, of which 100 queues share 12,000 changes an hour.
Builds take 5 s, and `--faults` without a value injects no repository fault. This is **one run** of release 0.6, with 200 changes in the steady phase and 200 around a leader kill.

| Measure | Goal | Result |
| --- | --- | --- |
| Passed build to pushed commit without faults, p50 and p99 | p99 under 3 s | 383 and 726 ms |
| From the leader's kill to the next accepted submission | 5 s | 1.2 s |
| Changes that landed once and on their own branch, with the warm-up | All | 467 of 467 |
| Concurrent builds | The budget of 64 | At most 52 |
| Submission without faults, p50 and p99 | | 271 and 475 ms |
| Adding the 1,000 queues | | 158 s |

The [journal](many-queues.md#results) has the idle cost and the isolation from a faulty repository, from earlier runs on four cores. Those met the idle goals and **missed the isolation goal**.

### Planner speed

`benchmarks/run planner-cost` and `benchmarks/run planner-backlog` run the state machine and the planner in one process, without Raft.
The first two rows cover three seeds, and the others up to two runs, on a busy machine. Simulating six hours of `peak` takes 4 to 6 s in a warm JVM.

| Measure | Goal | Result |
| --- | --- | --- |
| Time per build in `hot-overload`, relative to `peak` | 3 | **3.3**, 2.7, 2.6 |
| Time per build with 3,000 changes submitted at once on one target, relative to `peak` | 3 | 3.0, 2.5, 2.6 |
| Live heap with 4,000 changes pending on one target | 300 MB | 29 MB, and 34 MB with 10,000 |
| From a result until its slot is funded again, p99, with 10,000 pending | 100 ms | 3 ms |
| The same on one target | 100 ms | 9 ms |

Constructing a planner and planning its first round for 3,000 changes takes **66 ms** on a busy machine (`benchmarks/run jmh ColdRound`, release 0.3). The goal is 14 ms.

### Urgent changes

`benchmarks/run urgency --interval N` simulates `peak` with every Nth change urgent. Each range covers three seeds. The goal is a median of 1.2.

| Urgent changes an hour | Their latency in build durations, p50 | p90 | p99 of all changes, minutes |
| --- | --- | --- | --- |
| 1 | 1.00 | 1.00 | 56 to 61 |
| 6 | 1.00 to 1.08 | 1.3 to 1.7 | 61 to 68 |
| 30 | **1.7 to 2.0** | 2.9 to 3.5 | 74 to 79 |

### False rejections

The [latency table](#submit-to-land-latency) has the simulated rates. In three replays of `peak` on real processes at speedup 60,
2 of 40 workers failed every build. Only those workers were quarantined, and 2 of 21,810 changes were falsely rejected.

### A flaky test in a real project

`benchmarks/run flaky-tests maven` or `bazel` submits one change at a time to a project with a test that fails 30% of its runs (release 0.6, one run each, one coordinator, one slot, three cores).
In both runs that test ranked first, and after its quarantine a defect in the same target still failed.

| | Maven | Bazel |
| --- | --- | --- |
| Valid changes that landed | 30 of 30 | 43 of 43 |
| Rebuilds of only the test's target | **4 of 7** | 5 of 5 |
| Median latency with a flake, and without | 46 s, 8.7 s | 31 s, 9.5 s |
| The same in quarantine | 7.8 s, 8.0 s | 8.9 s, 9.4 s |

The other rebuilds followed a check of the mainline that the test had also failed. No pass is reused while the mainline may be broken.

### Land-time estimates

In `benchmarks/run estimate-error --profiles peak,overload,flaky`, the median error of the estimate at submission is 13%, 22% and 18% of the
actual latency, and after 20 minutes 7%, 11% and 18% (release 0.2). On `peak`, 70% of changes land within the estimated range.

### Latency and memory

`benchmarks/run cluster-load --rate 100 --workers 4 --warmup 40 --duration 15 --seed 251` (also 252 and 253) keeps about 4,500 changes pending. In this section and
the next two, the versions ran alternately, with all nodes on 10 cores of a busy machine.

| Measure | Goal | Result | Release 0.3 | Release 0.2 |
| --- | --- | --- | --- | --- |
| Acknowledgement of a submission, p99 | 20 ms | 15, 19, **34 ms** | 16, 15, **33 ms** | **29**, 14, **29 ms** |
| Deciding build result until a client reads the landing, p99 | 50 ms | 20, 21, 37 ms | 27, 22, 46 ms | 34, 16, 34 ms |

No request failed. The leader uses 1.9 to 2.0 cores and 1.3 GiB. The tail is [mostly the wait for a core](cluster-tail.md).

At most 0.1% of the commands should take over 2 ms on the state thread. Funding a build (**0.13%**) and failing a change (**0.9%**) miss that goal.
Commands that cause over 10 events are exempt; such a build result takes 1.1 ms on average.

### Refunds

`benchmarks/run cluster-refund --one-target --warmup-trials 10 --trials 12` fails a change with 200 dependents, and waits until the refunded slots run new builds.
The goal is 100 ms.

| Release | Slots | Median trial | Slowest trial |
| --- | --- | --- | --- |
| 0.4 | 72 | 63, 46, 72 ms | **163, 155, 131 ms** |
| 0.3 | 118 | 89, 69, 69 ms | **158, 170, 155 ms** |
| 0.2 | 151 | 56, 83, 53 ms | 67, **105**, 62 ms |

### Saturation

`benchmarks/run cluster-load --rate 400 --workers 8 --warmup 35 --duration 15` saturates those 10 cores, at 1,200 times the rate of `peak`. The goal is to match release 0.2.
The cluster refuses new changes once planning is 1 s behind, so **870, 5 and 564** of about 20,000 submissions failed; the 5 were timeouts in the warm-up.
Release 0.2 has no such limit, and accepted all with a p99 of 240, 342 and 374 ms. At 240 a second, none failed in two runs.

With more cores, `benchmarks/run cluster-saturation --warmup 35 --duration 20 --rates 600,800,1200 --seed 111` sustained 800 submissions a
second in two of three runs (release 0.2). Far past saturation, its builds of a second [start in bursts](cluster-tail.md#bursts-of-builds), between which none may run.
With builds of 20 s, [2,050 submissions a second](bugs/k38-starved-cluster.md#past-saturation) on five cores left at least 784 of 800 slots busy, and the excess got `queue_full`.

### Many workers

One run of release 0.5 replayed 12,021 changes on three coordinators and 300 worker processes, which shared 9 cores and had `-XX:TieredStopAtLevel=1`.

```sh
mergeq workload generate scale-10x --hours 1 --seed 43 --budget 8000 --output scale.jsonl
mergeq cluster up --data-dir cluster --workers 300 --budget 8000
fault-tests/run load records --config cluster/client.yaml --workload scale.jsonl --speedup 15 --seed 43
mergeq verify records cluster --strict
```

The leader was killed, 30 workers were killed, and two coordinators were paused for 20 s, in which none of 337 requests succeeded. The queue drained, no valid change failed, and every check of
`verify` held. Submit-to-land latency was 54.0 minutes at p50 and 71.5 at p99.

With 1,000 workers on separate virtual machines, two hours of that workload had a latency of 49.1 minutes at p50 and 67.3 at p99 under like faults, against 45.1 and 59.9 in the simulator
without faults. The goal is a difference of at most 20%. These figures come from the log of [a run of release 0.4 that did not drain](audit.md#1000-workers).

### Many readers

`benchmarks/run cluster-readers --warmup 10 --duration 15` keeps 10,000 changes pending and submits 20 a second. It then adds 4,000 open
pages and 4,000 waiting clients, which send 6,000 reads a second. No request failed.

| Measure | Goal | Result |
| --- | --- | --- |
| Submission without readers, p99 | | 15, 21, 22 ms |
| Submission with readers, p99 | Twice that | 22, **46**, 29 ms |
| Greatest age of a page's data | 3 s | 2.6, 2.6, 2.6 s |

These runs had an idle machine, which the load generator shared. Eight cores are too few for this load: in one run beside other work, the p99 rose from 17 to **180 ms**, and pages were up to **16 s** old.

### Oversized input

`MERGEQ_JAVA_OPTS=-Xmx512m benchmarks/run cluster-oversized` sends 64 concurrent requests past each of eight limits. On 8 cores, the slowest refusal took
985, 881 and 771 ms. The goal is 1 s.

### Every change on one target

With 9,800 changes pending in `benchmarks/run cluster-shared-target`, the leader had 55 MiB of live heap, ran 790 builds, and read the last
change in 23 ms at p99. This is one run on a busy machine.

### Ten million final changes

`MERGEQ_JAVA_OPTS=-Xmx1g benchmarks/run cluster-history --history-dir /tmp/history --requests 500` holds 10 million final changes (2.8 GB)
and 10,000 pending ones (release 0.2, 12 cores of a busy machine). It needs 20 GB of disk.

| Measure | Goal | Result |
| --- | --- | --- |
| Live heap | 1 GiB | 90 MiB |
| From `SIGKILL` until ready | 15 s | 5.6, 4.9, 11.8 s |
| Status of a change, p99 | 20 ms | 4.9, 4.3, 11.1 ms |
| List of 100 changes, p99 | 20 ms | 6.2, 5.8, 14.0 ms; just after a start **23, 21, 23 ms** |
| `mergeq backup` | | 16, 9, 14 s |

### Git

`TMPDIR=/dev/shm benchmarks/run git-throughput --duration-s 90` submits 12,000 changes an hour, on a local remote with 200,000 files. The
coordinators share 8 cores, and the workers check out each build and run `true` on 24 others. In **one run** of release 0.6, all 300 changes landed
within 92 s, and no sample had more than 13 pending. Release 0.4 sustained that rate for the default of 10 minutes.

| Measure | Goal | Result |
| --- | --- | --- |
| Submission, p50 and p99 | p99 under 1 s | 387 and 609 ms |
| Passed build to pushed commit, p50 and p99 | p99 under 3 s | 892 and 1,421 ms |
| Largest mirror, sampled every 9 s | Bounded | 22 to 47 MiB |

Its 16 checkouts take minutes to create and delete on a disk; set `TMPDIR=/dev/shm` if the machine has 16 GB of memory to spare.

With 100,000 files and the remote 50 ms away, release 0.5 and this release alternated three times on 32 cores of an AMD EPYC. `--launcher` selects
the version. `git-path` ran with `TMPDIR=/dev/shm`, and both with `PATH=/usr/sbin:/usr/bin:/sbin:/bin`, because the sandbox searches each installation on
`PATH` before a build. Other load on the host disturbed the first run of release 0.5.

| `benchmarks/run` | Measure | Goal | Release 0.5 | Now |
| --- | --- | --- | --- | --- |
| `git-path` | 200 submissions, 24 at once | 10 s | 16.4, 7.0, 6.8 s | 7.7, 7.7, 7.5 s |
| | Landing 200 changes | 1.5 s | 3.9, 3.9, 3.9 s | **2.6, 2.9, 2.9 s** |
| | Landing one change | 0.5 s | 1.37, 1.18, 1.33 s | **0.76, 0.77, 0.76 s** |
| | What a push downloads with 200 pending | | 23.3 kB | 4.5, 3.5, 3.1 kB |
| `fixed-costs` | Funding of a build with 14 dependencies to its command | 0.6 s | 1.35, 1.28, 1.28 s | **0.77, 0.76, 0.77 s** |
| | The worker's CPU time for that build, whose command is empty | 0.7 s | 2.02, 1.99, 1.98 s | **1.48, 1.48, 1.47 s** |
| | `mergeq status` | 170 ms | 506, 416, 411 ms | **353, 353, 357 ms** |

`TMPDIR=/dev/shm benchmarks/run git-path --backlog 9000 --files 2000 --round-trip-ms 0` leaves 9,000 git changes pending. In **one run** of release 0.6, a push downloaded 5.4 kB
without the changes' own branches, 11 s after the last submission. The goal is 50 kB; [a burst of submissions](shared-pins.md) can exceed it briefly.
With a budget of 1, `explain` took 7 ms at p50 and 20 ms at p99. Its goal of 100 ms is for 50,000 git changes, which has not been run.

The following runs use 200,000 files (release 0.2). A submission is one fetch and one push, so a slow remote adds its own
time. With 30,000 refs on the remote, or a new SSH connection for each command, submissions miss their goal.

| `benchmarks/run` | Measure | Goal | Result |
| --- | --- | --- | --- |
| `submission --rate 10 --changes 200` | Submission of a branch, p99 | 1 s | 395, 511, 423 ms |
| `landing --rounds 1` | Landing 200 changes at once | 10 s | 3.1, 2.8, 2.7 s |

In `benchmarks/run sandbox --builds 7`, an empty build holds its slot for about 0.5 s, with or without the sandbox.

In `benchmarks/run build-caches --baseline PROGRAM`, Maven, Bazel and Make builds with isolated caches take at most 6% longer than with the shared cache of release 0.3. The goal is 20%.

Each row below is three runs on two to six cores of an AMD EPYC, with a local remote.

| `benchmarks/run` | Measure | Goal | Result |
| --- | --- | --- | --- |
| `build-start --builds 3` | Receipt of a build to its command, with 100,000 files and 5,000 tags | 3 s | 0.7 to 1.1 s |
| | With 400 dependencies | 3 s | 2.4 to 2.9 s |
| `build-start --slots 32 --dependencies 14 --builds 1` | The slowest of 32 simultaneous builds, on 8 cores and tmpfs | 3 s | **6.3, 4.4, 4.8 s** |
| `build-start --dependencies 14 --builds 3 --tags 0` | Bytes exchanged with the remote for a warm build | | 16 to 53 kB |
| | With `--tags 25000 --refs 25000` | The same | 16 to 43 kB |
| `landing --files 1000 --changes 1 --rounds 1` | One landing | | 0.8, 0.7, 1.1 s |
| | With `--pull-refs 1000000` | The same | **9.8, 10.0, 9.9 s** |
| | Also with `--hide-pull-refs` | The same | **2.1, 2.1, 2.1 s** |
| `log-followers --seconds 15` | Refused reads of 1,000 followers | None | None, at a peak of 1.5 GiB |
| `ci-jobs --changes 8` | Landing all on one permanent slot while launches are refused | | 28, 27, 28 s |
| | While jobs never start | | 47, 47, 48 s |

A push grows with the refs because the server reads them all. With 100 tags or more, each submission lists them, and a build
does so only after they have changed.

### Pull requests

`benchmarks/run pull-requests` starts 1,200 scenarios an hour, with Gitea, Buildbot and the cluster on 8 to 10 cores of a busy machine.
Every pull request reached its expected state. The goals for p99 on Gitea without faults are 3 s and 10 s.

| Options | Pull requests | Label to queued, p50 and p99 | Ready to land until shown as merged, p50 and p99 |
| --- | --- | --- | --- |
| `--fault-interval-s 0 --scenarios 150` | 165 | 0.7 and 2.5, 2.8, **5.0 s** | 2.9 and **10.9, 13.3, 23.5 s** |
| None: a fault about every 50 s | 327 | 2.3 and 12.8 s | 5.6 and 15.9 s |
| `--github`, with the same faults | 327 | 3.2 and 30.1 s | 6.7 and 13.4 s |

The third run without faults shared its cores with other clusters at the end. In it, Gitea took up to 6.8 s for a push and 3.2 s to record a merge, and a change can wait for two pushes.
The runs with faults had 9 cores to themselves. The GitHub run stayed within all limits that the test server enforces, with at most 76 of 80 writes in a minute.

#### With a slow target command

`benchmarks/run admission --burst 30` uses a target command that takes 20 s of a core. Gitea and the cluster shared 32 cores. Each cell has three runs.

| Options | Admitted an hour | Longest time from label to queued | An urgent one behind 30 others |
| --- | --- | --- | --- |
| `--rate 4000 --input-interval 10 --duration-s 55` | 4,055 to 4,059 | 0.6, 0.6 and **6.1 s** without an edit of the graph's inputs | 21, 21 and 37 s |
| `--rate 2400 --input-interval 1 --duration-s 40` | 2,415 to 2,424 | 21.4 to 21.5 s | 21 s |

The goal for a change that edits no input is 3 s at p99. During the run that missed it, the virtual machine's host was overloaded.

#### On the team's CI

`fault-tests/run team-ci` runs 200 pull requests without a worker, with a kill about every 55 s. Each figure is one run on four cores of a busy machine.

| Options | Result |
| --- | --- |
| `--cluster-option=--max-group-size=1` | On Gitea and Buildbot, all reached their expected states, with at most 7 runs at once on a budget of 8 |
| `--github --budget 40 --check-s 10 --rate 1200` | Within the budget and all limits of the test server. **One valid pull request failed**, after a loss of all runners and a flake |
| `--pull-requests 40 --rate 600 --budget 4 --fault-interval-s 0` | From a passed check to the pushed landing: 0.5 s at p50 and 0.9 s at most. The goal for p99 is 3 s; on overloaded cores it took up to **4.2 s** |
| `--pull-requests 1 --fault-interval-s 0 --idle-s 120 --baseline MERGEQ` | An idle queue sends 10 API requests a minute, like release 0.5, and **16 git requests** instead of 4, because it reads its fence every 10 s |

#### A backlog on Gitea

```sh
benchmarks/run pull-requests --no-buildbot --group 300 --queued 800 --arrivals 360 --unlabelled 900 --waiting 100 --files 100000 \
  --refs 45000 --budget 800 --build-s 270 --idle-s 100 --seed 7 --gitea-url https://HOST:3000 --gitea-settings FILE --setup-threads 6 \
  --coordinators HOST1,HOST2,HOST3 --workers 12 --cluster-dir DIR
```

This lands 300 pull requests at once, with 800 more queued and 360 arriving at 1,200 an hour. It prints when to start the
nodes and when to kill the leader. `--no-buildbot --queued 20` alone runs on one machine.

The figures are **one run** on virtual machines with 4 to 8 cores, whose builds only slept, for 4.5 to 9.4 minutes. The coordinators were restarted and upgraded, the leader was killed,
and a worker was lost. Of 1,460 pull requests, the 1,396 without an active defect landed and showed as merged.

**Unmodified Gitea 1.25.5 does not sustain this load.** After each push to the mainline, it creates a temporary repository for every open pull request. After 11 minutes its temporary
directory was therefore made read-only, which also disables its check for conflicts. Its `core.alternateRefsPrefixes` was set during the run as well.

| Measure | Goal | Whole run | With the read-only directory |
| --- | --- | --- | --- |
| Label to land, p99, against the simulator's 25.5 minutes | Within 10% | 26.6 minutes | |
| API requests per landed pull request | 30 | 26 | |
| API requests an hour while idle | 2,000 | 1,370 | |
| Label to queued, p50 and p99 | 3 s | 1.9 and **8.3 s** | 1.0 and **3.5 s** |
| Passed build to shown as merged, p99 | 10 s | **40 s** | **14.5 s** |
| Funding to the start of the command in a reused slot, p50 and p99 | 3 s | 1.5 and **8.0 s** | 1.8 and **8.7 s** |
| 300 changes from ready to the mainline | 5 s | **10.7 s** | |

### Under faults

Release 0.5 has had [part of the audit](audit.md#part-of-the-audit-on-release-05): all 20 scenarios of `audit/run`, on a busy machine and before its latest fixes. They found no lost change,
wrong verdict or exceeded budget. `five-coordinators` passed in simulated mode on 16 cores, but **missed its limit** for a restart beside a dead coordinator on five.

Each scenario below ran once on 8 cores, and violated no promise (release 0.2).

| `fault-tests/run` | Result |
| --- | --- |
| `failover --speedup 60` (release 0.4, on shared cores) | After the leader is killed, a submission succeeds in 1.1 s at the median and 4.4 s at worst. After it is paused, 1.8 s and 4.1 s |
| `quorum-loss --speedup 30` | None of 8,212 builds is lost |
| `dead-worker` (release 0.5) | All 2,499 undecided paths run elsewhere within 10.3 s |
| `random` (release 0.6) | Under 166 faults, 123,733 responses and 49,836 builds match the log. The backlog then drains in 15 minutes |
| `git` (release 0.5, on shared cores) | Every check holds under 194 faults |

Release 0.2 also passed 36 runs of `audit/run` with 1,012 faults, and partitions, slow disks and power losses on seven
separate machines.

#### Restart beside a dead coordinator

Each coordinator had its own virtual machine with 4 cores, under `fault-tests/run load`. The leader lost its power. From 30 s later, others lost theirs one at a time, and restarted.
The table gives the seconds until `GET /readyz` answered, for one run per row. The goal is 15 s.

| Coordinators | Intact disk | Empty disk | Old disk |
| --- | --- | --- | --- |
| 3 | 5.6 | 6.0 | 7.6 |
| 5 | 6.1 | 6.0 | 5.3 |

#### A faulty link, then a death

The goal is that both survivors acknowledge a submission within 5 s. In 16 trials on separate machines with power loss, under the same load, they took at most 2.5 s.
In the 25 trials of `fault-tests/run link-faults` on four cores of one machine, they took at most 1.7 s.
