# Real git changes on 800 workers

## The question for separate machines

Every run on the brief's farm had simulated builds. With real changes, 800 workers each clone the repository, and fetch from one git server for every build.
Do they drain `peak` through a power loss of the leader and pass `verify --strict`, and which gives way first: the git server, the workers' first fetch or the lander?

A worker with a mirror and a checkout of 100,000 files needs about 350 MiB of memory and 0.6 GB of disk, so one machine holds fewer than a hundred, and they would share their cores with the git server.
Twenty workers on three cores only showed that the driver works. The smallest cluster has three coordinators, a git server, and 80 cores for the workers, which their memory sets.

Two replays with simulated builds repeat those of [Where the time goes](where-the-time-goes.md) on the same kinds of machines: does the faster rule for one-slot workers hold on a real cluster,
and does a fifth of the slots still idle at 2,400 changes an hour, where the simulator leaves 2% free?

## The setup

`fault-tests/run git-repository` made 100,000 files, 20,000 commits, 1,000 tags and 4,000 old branches, in a pack of 148 MiB, for seed 50003 of `peak`. `fault-tests/run git-load` created each branch on
the mainline's tip and submitted it. A build sleeps in the default sandbox, and then fails as the workload says. The speedup shortens sleeps and arrivals, but not git's work.

The coordinators had 4 virtual cores each. `git daemon`, without a limit on connections, shared 8 with the driver. Forty machines of 2 cores ran 20 one-slot workers each. The network was a tunnel that used those cores,
processors differ by up to twofold, and the hosts took up to a quarter of a machine's time. HTTPS, SSH, hooks and a code host would all add to the server's work. The four runs cost about 125 core-hours.

## What gave way first: the first fetch

| | Run 1 | Run 4, with the fix |
| --- | --- | --- |
| Last reading | 255 s at speedup 10 | 470 s at speedup 10, with workers that had started about 100 s earlier |
| Most packs that the server sent at once | 760 | 66, with the fetches of builds |
| The server's link | 500 MB/s, and then 57 MB/s | 68 to 95 MB/s |
| Submissions | 66 succeeded, 19 failed after minutes, and 758 had no answer | 1,556 succeeded, in 1.6 s at p50 and 5.4 s at most. None failed |
| Landed | 0 | 37 |
| Workers that had cloned | 253 | 236 |

A worker cloned in its first build, and speculation gave all 800 one within 76 s. The clones saturated the server's link, and the coordinators' fetches and pushes waited among them. The driver shared that link, which made its
timeouts worse, but the cluster had also accepted only 614 of 843 branches. [The account](bugs/farm-clones-saturate-git-server.md) has the fix.

Run 4 shows that the queue keeps working, not that a cold farm drains. Its clones were slower than in run 1: permits go in the order of arrival, so up to 18 holders shared one machine of two cores. A coordinator cloned
in 10 to 14 s, so on machines of their own 800 workers should take about five minutes. That was not measured, and neither was another limit than 32.

## What gave way next: the planner, after slow builds

Run 2 started with mirrors but no checkouts. A first checkout takes about 12 s of CPU time, which ten workers on a core and the speedup turned into 25 to 40 minutes of workload time. That is an effect of the setup, but the planner's
answer is not: it formed groups, landed at most 74 changes a minute of 200, and had 1,869 pending when I stopped it at 13 minutes. Those minutes included the two faults of run 3.

The simulator repeats it, on `peak --hours 4 --worker-slots 1 --seed 50003` with 1,700 s added to the changes of the first 40 minutes: 396 changes land in the 160 minutes after groups start, and p99 is 186 minutes.
Later work on groups lowered that to 148, on the same file. It remains open.

## The run that drained

Run 3 had mirrors and checkouts, and replayed three hours at speedup 8. Its build had neither that fix nor the faster rule for one-slot workers. All 3,575 changes ended: 3,345 landed, 196 failed and 34 were cancelled,
with no false rejection and no lost build. Half were final after 1,074 s, 90% after 1,667 s and the last after 1,758 s; the arrivals ended at 1,350 s.

| Time | Fault | Effect |
| --- | --- | --- |
| 637 s | The leader was cut off, lost power 2 s later, and restarted after 30 s | The slowest submission took 3.8 s, and the next landing came after 3.7 s. The node deleted 3,362 unsynced files of its mirror, and was a voter 5 s after its start |
| 997 s | The coordinators were cut off from each other for 17 s | Nothing landed, none of 828 requests succeeded, and the slowest submission took 33 s |

`verify --strict --clock-tolerance-ms 150` passed on 39,418 events, 86,455 responses and the logs of all 800 workers. With the usual 100 ms it reports P3. The times from funding to start and from stop to release show that the machines'
clocks differed by 155 ms. The mainline has each landed change once, in the log's order, and no active defect. The driver's own check of that order failed, because it got the landings in the order of acceptance; that is fixed.

| Minutes of workload time | p50 | p99 |
| --- | --- | --- |
| One build alone, the limit | 18.6 | 24.9 |
| The simulator, without faults | 42.2 | 76.9 |
| **The cluster** | **55.7** | **83.5** |

| Phase of a landed change, minutes | p50 | p90 | p99 | Last | Mean | Mean of the slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| Until its first build | 0.0 | 4.5 | 11.9 | 20.1 | 1.1 | 2.0 |
| From then until its landing build | 0.0 | 20.5 | 34.2 | 44.3 | 6.7 | 16.9 |
| Its landing build | 19.5 | 24.5 | 26.7 | 43.1 | 19.4 | 18.4 |
| From the pass until it lands | 27.2 | 43.7 | 57.2 | 68.1 | 25.5 | 47.7 |
| Total | 55.7 | 71.1 | 83.5 | 88.2 | 52.8 | 85.0 |

| Step, real seconds | p50 | Slowest |
| --- | --- | --- |
| A submission, outside the faults | 0.68 | 1.9 at p99, and 2.6 |
| A landing, from its intent to its completion: 575 pushes of up to 166 changes | 0.50 | 2.8 at p99, and 18 in the loss of quorum |
| A build's time beyond its sleep, after the first eight minutes | 4 to 7 | 11 to 28 at p95 |
| The same for a check of the mainline, which writes every file again | 52 to 67 | |

`benchmarks/run machine-time` sampled the 15 minutes of full load after the first workload hour:

| Machine | User | System, with the tunnel | Waiting for the disk | Taken by the host | Idle | Sent | Read, written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The git server, with 16 fetches or listings and 3 pushes a second | 30% | 14% | 0% | 4% | 52% | 6.4 MB/s | 0, 0.5 MB/s |
| The second leader | 17% | 18% | 0% | 11% | 54% | 0.6 MB/s | 0, 1.1 MB/s |
| The follower that took the submissions | 20% | 21% | 0% | 7% | 51% | 0.5 MB/s | 0, 1.2 MB/s |
| The median machine with 20 workers | 25% | 31% | 2% | 5% | 35% | under 0.1 MB/s | 34, 9 MB/s |

| Landing builds | Probes and mainline checks | Wrong paths | Changes that did not land | Other builds of a right path | Free | Cancelling |
| --- | --- | --- | --- | --- | --- | --- |
| 46.4% | 21.9% | 18.9% | 8.6% | 3.6% | 0.4% | 0.1% |

At eight times the brief's rate, the git server was half idle and the lander was pushing for a fifth of the time. All 23 of the slowest 1% had passed, and waited for the verdict on a dependency. A verdict needed a check of the mainline,
which the crowded machines made 8 workload minutes longer.

The run also showed [false warnings about pins](bugs/farm-new-pin-taken-for-lost.md).

## The default farm, with simulated builds

Commit 6e949a2f, which has the faster rule, replayed six hours of `peak` (seed 40001, 7,069 changes) at speedup 30 without faults, on 32 machines of one core with 25 one-slot workers each. No valid change failed.
`verify` passes with a tolerance of 250 ms, because of [a bug in the workers' records](bugs/farm-activity-log-shifted.md). P4 is unchecked.

| Phase of a landed change, minutes | p50 | p90 | p99 | Last | Mean | Mean of the slowest 1% | That mean in the simulator |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Until its first build | 0.0 | 0.0 | 0.4 | 2.1 | 0.0 | 0.0 | 0.0 |
| From then until its landing build | 0.0 | 14.5 | 22.8 | 31.1 | 3.9 | 9.6 | 10.9 |
| Its landing build | 18.7 | 23.6 | 24.8 | 25.0 | 18.5 | 19.6 | 19.2 |
| From the pass until it lands | 10.5 | 22.2 | 28.9 | 35.9 | 10.4 | 20.6 | 19.6 |
| Total | **35.6** | 42.1 | **47.9** | 52.0 | 32.9 | 49.7 | 49.7 |

The simulator has 35.3 and 47.9. The earlier replay, on another file of this profile, had 44.2 and 66.3. The p99 is 1.9 times that of one build. Of the slowest 55, 39 waited for a dependency's verdict, and 12 for a right path that had failed before.
A submission took 21 ms at p50 and 130 ms at p99.

| Machine | User | System | Waiting for the disk | Taken by the host | Idle |
| --- | --- | --- | --- | --- | --- |
| The leader | 13% | 14% | 1% | 4% | 68% |
| The followers | 8 and 10% | 10 and 15% | 1 and 2% | 2 and 30% | 78 and 43% |
| The median machine with 25 workers | 10% | 7% | 0% | 4% | 79% |

| Landing builds | Wrong paths | Probes and mainline checks | Changes that did not land | Other builds of a right path | Cancelling | Free |
| --- | --- | --- | --- | --- | --- | --- |
| 42.5% | 22.9% | 17.5% | 8.5% | 5.9% | 2.0% | 0.7% |

## Twice the load

The same commit replayed four hours at 2,400 an hour (seed 40002, 9,388 changes) on 100 workers of eight slots, also without faults or other clients. `verify` passed, with P4 unchecked.
p50 was 96.9 minutes and p99 156.9, against 85.0 and 135.7 in the simulator. The leader was 72% idle.

| Probes and mainline checks | Wrong paths | Landing builds | Other builds of a right path | Changes that did not land | Free | Cancelling |
| --- | --- | --- | --- | --- | --- | --- |
| 56.0% | 16.8% | 8.5% | 8.3% | 7.7% | **1.8%** | 0.9% |

The simulator leaves 2.3% free. So the idle fifth of the earlier run does not come from a real cluster as such. That run had faults, other clients and an older planner, and which of them caused it is unknown.
