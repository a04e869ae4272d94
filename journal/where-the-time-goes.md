# Where the time goes

## Question for separate machines

At the brief's full size, how much of the latency is the system's own (consensus, dispatch, the network, the disks), and how much is the choice of builds?
On one machine, 800 worker processes, the coordinators and the client share cores, and no packet crosses a network, so their times cannot be told apart.
The smallest cluster that separates them has a machine for each coordinator and for the client, and enough memory for 800 workers with one slot each.

## The run

Commit befaa1e7 replayed six hours of `peak` (seed 40001, 7,242 changes, budget 800) at speedup 30 over TLS, without faults. Three coordinators had 4 virtual cores each, the client 2,
and 32 machines with one core ran 25 workers each. The network was a tunnel that used those cores, with a round trip of about 2 ms. It cost 14 core-hours.
`verify --strict` found no violation, and no valid change failed. The tables are from `benchmarks/run latency-breakdown EVENTS --speedup 30 --records DIRECTORY`.

| Minutes of workload time | p50 | p99 | How it was counted |
| --- | --- | --- | --- |
| One build alone | 18.6 | 24.9 | No queue can land sooner |
| The one-build reference | 34.5 | 44.7 | It learns each outcome one build after the submission, has no flakes, and pays for one build per change. Spare slots can beat it |
| The simulator, with one worker of 800 slots | 36.6 | 53.0 | The same workload |
| **The cluster** | **44.2** | **66.3** | 1.5 times the reference, and 2.7 times one build |

| Phase of a landed change, minutes | p50 | p90 | p99 | Last | Mean | Mean of the slowest 1% | That mean in the simulator |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Until its first build | 0.0 | 0.1 | 0.8 | 5.2 | 0.0 | 0.2 | 0.1 |
| From then until its landing build | 0.0 | 15.9 | 24.4 | 42.0 | 4.9 | 13.7 | 12.7 |
| Its landing build | 18.6 | 23.7 | 24.9 | 25.0 | 18.5 | 17.9 | 18.9 |
| From the pass until it lands | 18.9 | 33.6 | 44.0 | 55.1 | 18.0 | 35.7 | 22.6 |
| Total | 44.2 | 56.8 | 66.3 | 75.7 | 41.4 | 67.5 | 54.3 |

| Step between processes, real milliseconds | p50 | p90 | p99 | Last |
| --- | --- | --- | --- | --- |
| A submission | 12 | 30 | 73 | 365 |
| From a worker's result until the leader logs it | 47 | 65 | 86 | 195 |
| From a verdict until the client reads it | 48 | 71 | 97 | 828 |
| From funding until the worker starts | -28 | -9 | 13,496 | 19,038 |

The last three rows compare the queue's clock with another machine's, and the negative times show that it was at least 30 ms ahead. The sum of the second and fourth rows has no such error:
a build costs about 20 ms outside its worker. All 744 starts that took over 0.5 s were in the first 20 s, when 25 JVMs on each core loaded their classes for their first build.

The machines were sampled every 10 s during the ten minutes of full load, which is 30 times the brief's rate:

| Machine | User | System, with the tunnel | Waiting for the disk | Taken by the host | Idle | Received, sent | Written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The leader | 15% | 17% | 2% | 10% | 56% | 403, 603 kB/s | 1.3 MB/s, 15% busy |
| The followers | 9% | 13% | 2% | 2 to 10% | 66 to 74% | 285, 339 kB/s | 1.3 MB/s, 9 to 14% busy |
| The median machine with 25 workers | 8% | 7% | 0% | 1% | 85% | 20, 11 kB/s | 13 kB/s |

A simulated build only waits, so the farm's work is the use of its slots:

| Landing builds | Wrong paths | Probes and mainline checks | Changes that did not land | Other builds of a right path | Cancelling | Free |
| --- | --- | --- | --- | --- | --- | --- |
| 43.6% | 24.2% | 17.1% | 7.3% | 5.3% | 1.8% | 0.8% |

## Why the last ones were last

The system's own steps are under 0.01% of a change's latency at real speed. Changes wait for each other, and no machine is the limit.

- **In the cluster,** all 57 of the slowest 1% had passed, as had their dependencies that landed, and waited for the verdict on a defective dependency. A quarter of the verdicts came 10 minutes or more after the failure was proposed.
- **In the simulator,** 1 of 57 did. For 37, the right path of the change or a dependency had failed once, and for 18 it had been cancelled or needed a further pass.

## Workers with one slot

The simulator had always had one worker. A repeated failure counts only on a worker that has passed a build which was funded after the first failure. A worker with many slots passes one
meanwhile. A worker with one slot cannot do so before its next build ends, and 55% of the builds are cancelled or fail. The forecast still expected that pass, so no further build was funded.
`cluster init` gives each worker one slot by default, and the brief has up to 1,000 small machines, so this is the usual farm.

With the header field `worker_slots`, the simulator shows it. These are geometric means of `peak` on the tuning seeds 1 to 9, with a standard error of about 4% at p99:

| Slots per worker | Variant | p50 | p99 |
| --- | --- | --- | --- |
| 800, 20, 4, 2 | As before | 37.2, 37.2, 37.6, 38.0 | 54.1, 52.5, 55.5, 56.9 |
| 1 | As before | 42.9 | 72.9 |
| 1 | Every worker is trusted, as a bound | 37.2 | 54.3 |
| 1 | A: the forecast expects no pass of such a worker | 41.3 | 71.2 |
| 1 | B: the worker of a repeated failure runs a mainline check next | 42.0 | 67.6 |
| 1 | A and B, with one check per change, or whenever none runs | 40.7, 40.5 | 61.6, 64.3 |
| 1 | A and B, from the first failure on, if another build runs, or always | 41.1, 40.9 | 64.4, 63.1 |

`SingleSlotChecks`, now [`RepetitionChecks`](trust-across-queues.md), is A and B, whenever no such check runs. The variants are within their noise, and this one needs no memory.
On the evaluation seeds 30001 to 30040, it lowers p99 from 69.8 to 63.9, -8.4% (standard error 2.2), and p50 from 42.7 to 41.4, with 11 and 9 false rejections in all. That is about half of the gain on the tuning seeds.

I rejected one idea by argument: to trust a worker whose build just before the failure passed. If a tenth of the farm breaks at once, each of those 80 workers would be trusted for one failure, and I estimate
16 valid changes to fail. Quarantines do not prevent that, because one slot takes five builds in a row to show five failures.

## What stands in the way

- With one slot, a verdict takes two builds in a row, because the worker's pass cannot overlap its failure. Two slots per worker avoid most of that.
- Otherwise the tail is one further build somewhere in a change's transitive dependencies, after a flake or a wrong guess. Results per test, which end such a build early and repeat only a part of it, are the next step.

## Twice the load, in groups

The question for separate machines: at 2,400 changes an hour and full length, does the cluster stay within 20% of the simulator through a leader kill, and where does the time go then?
A run of two hours on three shared cores missed that by 58%, and could not tell a planner that lags from one that decides badly. Workers with eight slots need only four small machines.

Commit abb83622 replayed six hours of `peak` at 2,400 an hour (seed 40002, 14,191 changes) at speedup 30, with 100 workers of eight slots and the same other machines. It cost 6 core-hours.
The leader was killed in workload minute 165 and stayed down for 10 s, and two coordinators were paused for 7 s while the queue drained. Other clients added 870 landings.
`verify --strict` passed every check, and no valid change failed. This is one run.

| Phase of a landed change, minutes | p50 | p90 | p99 | Last | Mean | Mean of the slowest 1% | That mean in the simulator |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Until its first build | 1.5 | 7.3 | 21.8 | 32.7 | 3.2 | 7.7 | 2.7 |
| From then until its landing build | 36.2 | 64.0 | 90.2 | 146.4 | 37.8 | 96.3 | 91.1 |
| Its landing build | 24.2 | 24.9 | 25.3 | 28.1 | 23.3 | 24.0 | 23.9 |
| From the pass until it lands | 19.5 | 34.9 | 48.5 | 65.1 | 19.5 | 22.4 | 20.1 |
| Total | 82.5 | 107.3 | 136.0 | 195.8 | 83.8 | 150.4 | 137.7 |

The table includes the other clients' changes. The workload's own had a p50 of 84.0 and a p99 of 137.2, against 72.7 and 122.8 in the simulator without faults: 16% and 12% more.
The limit of this design is two builds in a row, a probe and a group, or about 49 minutes, so p99 is 2.8 times that.

| Probes and mainline checks | Free | Landing builds | Other builds of a right path | Wrong paths | Changes that did not land | Cancelling |
| --- | --- | --- | --- | --- | --- | --- |
| 51.0% | 18.2% | 12.3% | 7.8% | 7.6% | 2.3% | 0.7% |

The leader computed for 20% of the time, spent 13% in the kernel, waited 2% for the disk and was 56% idle; the host took 9%. So the machines still mostly wait.
The slowest changes spent two thirds of their time before their landing build, which is about four rounds of probes and refuted groups. For 77 of those 118, the last wait was for a dependency whose right path had failed once.
Nearly a fifth of the slots stayed free while over 3,000 changes waited. Spending them on fewer rounds of verification is the next thing to try.

That idle fifth did not recur: [a later run](real-git-farm.md#twice-the-load) left 1.8% free, as does release 0.6 in the simulator.

## Release 0.7

[Real git changes on 800 workers](real-git-farm.md#the-default-farm-with-simulated-builds) repeats the first table on separate machines: p99 is 47.9 minutes on that workload, 1.9 times one build, and the machines still mostly wait.

These simulations show where the time of the overloaded rows went before the work on them, each for one seed. The figures are the mean minutes of the slowest 1%, and shares of the slots.

| Workload | p99 | Before the landing build | From its pass until it lands | Probes and checks | Wrong paths | Landing builds | Free |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `flaky` on 270 slots | 212 | 158 | 46 | 62% | 11% | 13% | 0% |
| A broken target on 400 slots | 228 | 201 | 14 | 59% | 17% | 5% | 5% |
| `peak` at 2,400 an hour | 128 | 96 | 23 | 60% | 13% | 10% | 2% |

The limit of this design is a probe and a group, or 49 minutes. The table below compares release 0.6 with 4441e813, in geometric means of p99 on seeds from 90001, which nothing was tuned on. Its workloads come from a generator outside this repository,
so they differ from those of the manual.

| Workload | Seeds | 0.6 | 0.7 | Change (standard error) | Required | Account |
| --- | --- | --- | --- | --- | --- | --- |
| A broken target, with test reports | 24 | 151 | **90.4** | -40% (7) | 90 | [external-failures.md](external-failures.md) |
| 100 queues on 270 slots | 12 | 277 | **185** | -33% (5) | 125 | [overloaded-queues.md](overloaded-queues.md) |
| Their small queues | 12 | 42 | 45 | | 50 | |
| `flaky` on 270 slots | 12 | 220 | 168 | -24% (3) | 180 | [flaky-groups.md](flaky-groups.md) |
| A broken target on 400 slots | 24 | 194 | **125.2** | -36% (3) | 125 | [false-outage.md](false-outage.md) |
| `peak` on one-slot workers | 24 | 66.4 | **55.2** | -17% (3) | 55 | [worker-quorum.md](worker-quorum.md) |
| `peak` | 15 | 50.4 | 51.4 | +2% (1) | No worse | |
| `mixed` | 24 | 52.0 | 52.9 | +2% (2) | No worse | |
| `peak` with test reports | 12 | 48.0 | 47.5 | -1% (2) | No worse | |
| `peak` on 400 slots | 12 | 108 | 108 | -1% (4) | No worse | |
| `mixed` on 400 slots | 18 | 107 | 109 | +2% (2) | No worse | |
| `peak` at 2,400 an hour | 15 | 130 | **137** | +5% (3) | No worse | |
| A small team | 90 | 153 | 155 | +1% | No worse | |

Three rows miss by under 1%, which is within their standard errors of 2%. An hour earlier, other fresh seeds gave 88.5, 123.7 and 55.5 for them. They also gave +6% at 2,400 an hour, so that loss is probably real. Its cause was not found.

### What stands in the way

- **Shares by weight,** for the 100 queues: the largest gets 20 slots and needs 40.
- **Conflicts that escape the probes.** On `peak` under overload, 21 to 24% of the conflicts reach a group, because each probe omits its riskiest partners. Each is found 24 minutes later and refutes the whole chain behind it.
  That is two stalls an hour at 1,200 changes an hour, and a permanent one at 2,400. The mean change loses 10 and 28 minutes in the queue.
- **Repeated probes.** The slowest 2.5% on 400 slots had 3.2 probes, against a mean of 1.6. Probing them alone would take a fifth of the slots.
- **Verdicts on one-slot workers under overload.** `peak` on 400 slots has 121 with them, against 104. An attempt at a verdict needs a second round, and is held before that ends.
  Funding the whole quorum at once gave 132, and 122 with three times the grace. A third of the grace gave 130.
