# A leader that is slow or half cut off

## Problem
Two finds of a model, as tester. A leader that alone had lost the git server landed nothing in 120 s. A leader whose syncs took 2 s refused all writes once
SOFAJRaft's queue of 16,384 writes was full. In both, two healthy followers waited.

## Options
Only the last of each group was built.

| Option | Why not |
| --- | --- |
| Step down after failed fetches | While the server is down for all, the cluster would hold elections for ever |
| Every node probes every remote all the time | Each idle queue would have a poll of its own |
| Count the reached remotes | Two nodes could trade one queue's outage for another's |
| **Probe on the leader's request, and compare sets** | Chosen. The leader probes a remote whose use fails, then asks its peers about it, and about all others only once a peer reaches it |
| Compare the leader's synced index with the commit index | It says nothing about the successor's disk, and nothing while the log is idle |
| Lower the limit of 5 s for a stalled disk | That cuts a node off, so three slow disks would stop the cluster |
| **Every node times a flush of its log, and reports it in its poll** | Chosen. The flush passes through the queue of writes, so it also shows a backlog of fast writes |

Both comparisons are one order, `NodeFitness`: a successor never reaches fewer remotes, and never has links for which it would pass the leadership on.
The rules therefore cannot return the leadership to each other.

## Details from SOFAJRaft's source
- A voter flushes its log and syncs its vote before it answers. An election that needs the slow disk can exceed the vote timeout every time, so the fast voters must be a quorum.
- A candidate stops accepting entries while the other follower does not, so under load `TimeoutNow` alone elects anybody but the intended node. The leader first refuses
  proposals until the successor has its whole log. `transferLeadershipTo` does that too, but after a timeout it starts the state machine's leadership again in the same term.

The first version let a probe's result expire after a fixed time. With a probe that hangs, the result expired just before the next one, and the 20 s never elapsed.

## Results
Real coordinators, with one run each unless stated.

| Fault | Result |
| --- | --- |
| The git server rejects the leader's connections | The change lands on another leader. The tester's script takes 44 s in all |
| It drops the leader's packets | It lands after 56 to 57 s in four runs: 20 s until the fetch fails, 10 s for a probe, and 20 s of comparison. A fifth run on a busy machine took about 50 s longer, and kept no log |
| It rejects every node for 60 s, and returns | No transfer |
| The leader's syncs take 2 s, under 500 writes a second | 60,000 writes without a gap of 10 s |
| The same in a git queue, with one change at a time | The leadership moves during the second change. Changes land in 2 to 4 s. Release 0.5 keeps its leader and needs 2 to 3 s, because the followers commit and git syncs only packs |

A leader that can read but not push keeps leading, as does one that alone cannot reach the CI system: neither has a cheap probe without an effect.

**Tests.** `FitnessMonitorTest` and `NodeFitnessTest`.

## Exact rules and limits in release 0.6

### Choosing a better leader

A leader transfers the leadership to a voter that is up to date, has a fast disk and is not worse connected, in two further cases. It refuses writes for up to about a second meanwhile.

| The voter | For |
| --- | --- |
| Reaches every remote that the leader does, and one more. The remotes are the git server and the code host's API | 20 s |
| Reaches the same remotes, and makes a write durable four times as fast as the leader, which needs 500 ms or more | 5 s |

Coordinators probe the remotes only while the leader has such a fault, so a server that is down for all causes no election. The voters with fast disks must be a majority.
