# CPU starvation

## Problem

On a machine that is short of CPU, a healthy cluster held elections and refused most requests. Three timeouts of SOFAJRaft
1.4.1 take slowness for failure:

- A heartbeat has half an election timeout, 300 ms, to be answered. Every read index and lease renewal needs that answer.
- The leader steps down when no quorum has answered a heartbeat sent within its lease, which is below one election timeout.
- A node counts the time during which it did not run as its peers' silence.

## Design (8de8803)

| Change | Why |
| --- | --- |
| `ElectionTimeout` is the time that the node's last ten ticks span, and at least the configured value | A node that cannot run its ticks cannot read messages either |
| The leader's lease and each call's deadline are twice that timeout | The lease counts from the sending of the last answered heartbeat, so it must cover two round trips |
| A leader refuses every pre-vote | SOFAJRaft's would grant one if any follower had fallen silent |

Safety depends on none of these times. Reads and worker leases use a read index that a quorum confirms (`ReadOnlySafe`), never
the leader's lease, and the restart gate keeps the configured timeout. The cost is that an isolated leader steps down after
1.2 s, and that a starved follower notices a dead leader later. A larger `election_timeout` would instead slow every failover.

## Measurement

`cluster up --workers 2 --budget 50` ran under `taskset` on two cores of an AMD EPYC virtual machine, with JDK 17. After 60
requests of warm-up, N shell busy loops started on those cores, each in its own session. A client then sent 10 requests a
second for 45 s, to the three coordinators in rotation and without retries: alternately a submission, on a Pareto-distributed
target, and a read of the queue. The commits alternated, with a new cluster for each run. Each cell lists three runs.

| N | Commit | Elections | Failed, of 450 | p50 of the others (s) |
| --- | --- | --- | --- | --- |
| 8 | c6d56b6 | 3, 2, 0 | 67, 51, 0 | 0.61, 0.71, 0.36 |
| 8 | 006316f | 0, 0, 0 | 19, 8, 0 | 1.15, 0.71, 0.65 |
| 16 | c6d56b6 | 9, 7, 7 | 382, 436, 431 | 1.14, 1.08, 1.08 |
| 16 | 006316f | 1, 0, 1 | 270, 191, 188 | 1.98, 1.70, 1.86 |
| 48 | c6d56b6 | 1, 1, 1 | 450, 450, 450 | |
| 48 | 006316f | 1, 1, 1 | 450, 450, 448 | |

Every acknowledged change landed, in all 18 runs. Elections count the terms that a leader started, up to 8 s after the loops
ended.

The change removes most elections and about half of the failures at N = 16. It does not help at N = 48, and the requests that
succeed are slower, at least partly because slow ones no longer fail. Other jobs also used the two cores, which probably
explains the spread at N = 8. The commits also differ in their collector and planner thread, and the three changes were not
measured separately.
