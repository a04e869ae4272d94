# The restart gate and storage checks

The gate no longer waits for every peer, and a lagging node no longer votes; see [dead-coordinator.md](dead-coordinator.md).

## Problem
Raft assumes that a disk forgets nothing. `RestartTest` commits 100 values on three nodes and 100 more on two, rolls one of
the two back, and stops or mutes the other. With the gate disabled, a linearizable read returned 100 of the 200 acknowledged
values in both variants. With the gate, the stale majority elects nobody and no value is lost.

## Where the gate sits
The first plan was to override SOFAJRaft's request and response handlers. Since the transport is ours, the gate is a filter
in it instead (`GateFilter`), over a class with no I/O (`RestartGate`). A node's outgoing vote requests pass through the same
predicate as incoming ones, so its vote for itself needs no second rule.

## Decisions
These come from reasoning about the library's source, not from measurements.

- **Which round sets the bound.** The latest round's bound can stay ahead of a follower under load. The first round's can
  name an uncommitted entry that its only holder then loses, after which no candidate qualifies. Each complete round is as
  valid as a restart at that moment, so the log bound is the lowest over all complete rounds. The term bound is the first round's.
- **Peers report unsynced entries.** A leader can hold a follower's acknowledgement before its own sync ends. Its synced
  position would be too low a bound for that follower.
- **A refusal carries the bound's term.** If A has the highest term and B the longest log, A is refused for its log and B for
  its term, and a pre-vote raises no term. Nobody would be elected. The refusal makes B adopt the term.
- **The term bound stays after the gate is passed,** because the forgotten vote is never recovered.

## Storage findings in SOFAJRaft 1.4.1
| Finding | Response |
| --- | --- |
| `syncMeta` is off by default, so votes and snapshot metadata are not synced | Turned on |
| An unreadable entry is reported as term 0 | The whole log is read at start |
| RocksDB's default recovery drops everything after a damaged record, with no error | Kept with peers, where it is an old disk. A single node uses the stricter mode and refuses to start |
| A snapshot download ignores errors when it closes a file, and verifies no checksum | A manifest with CRC32C and the log position, verified before each load |
| A log reset leaves a placeholder entry of term 0 on disk | `RaftLogStorage.reset` truncates instead |
| Damaged snapshot metadata throws an unchecked exception; I had expected `init` to return false | Found by `DamagedStorageTest`; now a clear error |

Damaged storage is now quarantined; see [storage-recovery.md](storage-recovery.md).

## Evidence and gaps
A one-off in-process run did 100 random rounds with 400 proposals in flight: stop one node or all, erase one disk in about
half of the rounds, restart, compare. No acknowledged value was lost or reordered.

## What a review and the model found
`models/restart_gate.pml` checks one leader per term and leader completeness. Each fault below is a flag in the model, and
Spin finds its counterexample. I found the first three by reading; the model found the fourth.

| Fault | Interleaving | Fix |
| --- | --- | --- |
| No fencing | An old process and its replacement each form a majority with a different peer | Incarnations, below |
| A round is not atomic (5 members) | B votes for C and loses its disk. B polls E, E votes for C, C leads and loses its disk, B polls C. B's bound misses the term, and it votes again | Only stable rounds count: every answer is from a process known when the round began. With 3 members and 2 restarts the model finds no fault without this |
| Passing before syncing | A follower applies committed entries before it syncs them. It reports ready, the operator erases the next disk, and the follower crashes | Sync the log before passing |
| The term bound ignored the node's own term | With the previous fault: the node restarts in a term whose vote it has lost, after that term's leader lost its disk | The stored term is part of the bound |

Keeping the lowest log bound, and the term bound of the first round, held in every complete search.

| Complete searches without error | States |
| --- | --- |
| 3 members: 2 terms and 2 restarts; 3 terms and 1 restart; 1 term and 4 restarts | 10.0, 8.2 and 5.1 million |
| With a replaced process that keeps running: 2 terms and 1 restart; 1 term and 3 restarts | 3.0 and 26.5 million |
| 5 members, elections only: 1 term and 2 restarts | 4.6 million |

I stopped two searches without an error: 2 terms and 3 restarts at 38 million states, and a replaced process with 2 terms and
2 restarts at 29 million. My first model gave every process a full incarnation table, and completed no search in 100 s.
Two counterexamples were the model's own: a restart before initialization, and a table that rose during a round without ending
it. Liveness, snapshots and logs with several entries in a term are not modelled.

## Fencing
| Option | Why not |
| --- | --- |
| A generation number in the configuration | Unsafe whenever the operator forgets to raise it |
| A generation for each disk | Refuses an older copy of the disk, and misses a cloned machine |
| An incarnation for each process, in memory only | If all peers restart while the old process is paused, its number wins again |

So every process claims an incarnation, and the peers store it. Polling all peers, which the gate does anyway, is the fence.
Responses are checked as well as requests, because a peer may still have the old address. Requests are checked again before the
reply, because the fence can arrive while an append is being synced. A claim waits while a peer is in contact with the id's
current process; otherwise a replaced machine that boots again would displace its replacement.

## Details that the manual omits (release 0.4)

1. It asks its peers for their terms and logs, directly or through another peer. The most recent log names the voters, and the coordinator waits until each of
   them has answered. Its own log and `waiting_for_peers` in `GET /readyz` name those that have not. A learner needs only the
   leader and a ready majority of the voters.
2. It registers a new *incarnation*, after which its peers ignore earlier processes with its id. It first waits while they are
   in contact with such a process. Every Raft message carries the known incarnations.
3. It catches up with the most recent log: from the leader, or by copying from a peer if it reaches no leader. Only then does
   it vote, and only in later terms than any it was told of.
   Release 0.2 cannot serve that copy: if only such a coordinator has the most recent log and no leader is elected, upgrade it.
4. It is ready once it is a voter and a majority has confirmed a read.

## Exact rules and limits in release 0.6

### Restarts

1. It asks every voter for its term and the end of its log. `waiting_for_peers` in `GET /readyz` names those that have not answered.
   If every majority includes a running peer that has answered, it *fences* the silent voters instead: their processes are refused until they pass the gate again.
2. It registers a new *incarnation*, after which its peers ignore earlier processes with its id.
3. It catches up with the most recent log, from the leader or else from a peer.
4. Only then does it vote, and only in later terms. It is ready once a majority has confirmed a read.

No acknowledged request is lost as long as only a minority of the coordinators have lost data and not yet caught up. If a disk
is a copy from before the cluster grew, that must also hold for the earlier size. A single coordinator cannot detect an older disk.

### Voters and learners

A *learner* receives the log, but does not vote. When no coordinator has reached a voter for 5 s, the leader demotes it to a
learner, so that restarts no longer wait for it. The leader promotes a learner as soon as it has caught up.

Three coordinators keep at least two voters, and five keep four. Each commit therefore stays on more disks than a minority can lose.

### A second fault

Three coordinators survive a second fault only after the first is repaired, which takes a few seconds from a restart, or longer if a snapshot must be downloaded.
The queue stops in these cases:

- One of three dies while another is starting, or another restarts within 5 s of that death. The starting one needs
  the dead one's answer, and no majority is left to demote it.
- One of three was demoted, and another dies before it is promoted again. One voter and a learner cannot elect a leader.
- Two of five die within 5 s, and a third restarts before one of them is demoted.

In each case the survivors cannot tell a dead peer from a slow one that holds the only copy of a request. Nothing is lost, and the cluster continues when the missing coordinator returns, or after `mergeq cluster recover`.
