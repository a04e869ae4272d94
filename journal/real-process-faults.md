# Faults on real processes

## What `verify` compares
The event log can be consistent and still wrong, so each promise is also checked on records that others wrote.

- **Linearizability.** No search is needed, because the log gives the order. Each response is valid for a range of event
  numbers, and one sweep requires that range to reach everything that was observed before the request.
- **Budget.** Counting running builds finds an early release only when the budget is full. The check also requires that no
  build runs together with one that was funded after its release, which holds at any load and needs no coordinator clock.
- **Refund delay.** The first version subtracted the worker's stop time from the log's time. Medians were -102 to +1 ms: the
  log's clock is not a measuring instrument. The check now uses release order and workers' clocks only. It misses a uniform
  delay of all releases.
- **Clients that fail over hide stale nodes**, so one extra client stays on each coordinator.

Proxies were chosen over network namespaces because they need no privileges. They cannot lose single packets, and
`prlimit --fsize=0` gives EFBIG instead of ENOSPC. The run on separate machines covers both.

## Findings
| Finding | How it showed | Fix |
| --- | --- | --- |
| A stopping coordinator answered open requests with status 500, and clients gave up | A full disk at 358 s on separate machines; SIGTERM at minute 17 of `random --seed 1` | The server answers 503, and the client fails over on 500 |
| A new leader followed the first majority of clocks, even if one of them was an hour behind | After power loss on all coordinators, with clocks at +1 h, -1 h and correct, a landing was stamped 10 s before its build stopped. The replay's ground-truth check failed; P1 to P6 held | If the majority disagrees, the leader waits up to 1 s for the other peers. That was too short: see the [audit](audit.md) |
| A coordinator could not bind its port after a restart | Trial 9 of `failover`, on a machine whose ephemeral ports start at 16384 | Free ports are chosen below 16000 |
| `adaptive` did not fund all of a dead worker's paths again | `dead-worker`: 465 of 2,041 unrefuted paths were not running after 15 s. Only 1 of the 398 that came true was among them | The check stays strict; the planner replaces a silent worker's builds |
| `verify` on a busy cluster reported a false P3 violation | One worker's log was read before a stop, and another's after the start that reused the slot | While the cluster is busy, only builds with a recorded stop count. A run that has ended is checked as before |
| The workload check rejected every log once the mainline became a pseudo-change | `FaultTestIT` | It counts accepted changes itself |

Wrong guess: a fixed time for the queue to drain. Under continuous faults the backlog grew to 4,700 changes in 17 minutes, so
liveness is judged by progress. This changed before any run had reached that limit.

## Separate machines
3 coordinators (4 cores each), 4 workers (1 core) and a client, with TLS, for 10 minutes of faults: symmetric and one-way
partitions; 10% loss, 10% duplication and 25% reordering; power loss on one coordinator, on a worker, and three times on all
coordinators; disks at 50 and 10 operations a second; a full disk; clock steps of an hour; a worker paused past its lease;
and a replaced coordinator.

The first run ended at the first finding. The second had the same faults and seed, and 450 s of arrivals instead of 600 s for
lack of time; the queue stayed full throughout. `verify --strict --clock-tolerance-ms 100` passed on 30,681 responses, 11,535
builds, 3,451 landings and 54 s without a quorum, with every slot returned. That run also produced the second finding.

## Other runs
`failover` at the default speedup, at `b06e479`: kill 0.96 s median and 1.49 s worst; pause 1.63 s and 2.49 s.
`random --seconds 270 --speedup 60 --timing-divisor 4` passed with seeds 2 and 3 (67 and 62 faults).
The 30-minute run with seed 1 passed after the first fix. Its backlog of about 8,000 changes took 15 minutes to drain, at
fewer than 250 changes a minute for the first 6, against an arrival rate of 400. The simulator
[drains such a backlog as slowly](cluster-speed.md#a-backlog-that-drains-slowly).

## Exact rules and limits in release 0.6

### Faults on real processes

A scenario replays `peak` on 3 coordinators and 4 workers, and then runs `mergeq verify`. It also fails if a node exits by itself, the cluster is not ready 100 s after a fault,
or the queue stalls. A seed fixes the order of the faults, but not their timing.

| Scenario | Faults | Further requirement |
| --- | --- | --- |
| `random` | 30 minutes of kills, pauses, partitions, and empty, old, full and corrupt disks | |
| `failover` | The leader is killed 20 times and paused 20 times | A submission succeeds within 2 s at the median and 5 s at worst |
| `quorum-loss` | Four losses of quorum of 30 s | No build is lost |
| `dead-coordinator` | The leader dies, and the others restart on intact, empty and old disks | Each is ready within 15 s |
| `link-faults` | A link between two coordinators fails, and then a coordinator dies | Both survivors acknowledge a submission within 5 s of being connected |
| `dead-worker` | Each worker is killed in turn | Its builds run elsewhere within 15 s, unless their change only awaits the confirmation of a failure |
| `git` | Kills and pauses while 300 branches with defects and conflicts get real builds | Every verdict is right, every commit builds, and no process outlives its slot |

### Pull requests

`benchmarks/run pull-requests` takes 300 scenarios through Gitea and Buildbot, including forks, stacks and withdrawn approvals.
Meanwhile it kills the leader, restarts both servers, and drops, repeats and reorders webhooks. The mainline must end with exactly the
approved commits. With `--github`, a local test server replaces Gitea:

That server counts only mergeq's traffic against GitHub's limits, and assumes that check runs are exempt from the limit of 500
content-creating requests an hour.

`fault-tests/run team-ci` lands 200 pull requests with defects, semantic conflicts and flakes on Gitea and Buildbot, without a worker, while it kills the leader, Buildbot and Gitea in turn.
Buildbot's own records must show no more runs than the budget, and a pass for every landed tree. No branch may remain. With `--github`, a model of Actions on the test server runs the checks.

`fault-tests/run groups` queues 60 pull requests on Gitea at once, with a budget of 4. They include a defect, a semantic conflict, a stack, a cancellation and a change that a hook refuses.
All must reach their states in under 45 builds, and each pushed tip must equal a tree that a build has printed, on the targets of its changes.

`GiteaClientIT` and `GitHubResponseFaultIT` replace each response of the host in turn by an empty one, an error and a lost reply.
`ClusterResponseFaultIT` does that for each kind of request while a cluster runs every scenario. It needs `-Dmergeq.responseFaults=true`, so CI omits it.
