# The restart gate and storage checks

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

Deleting damaged storage automatically was rejected: a cause that all nodes share, such as an unsupported format, would delete
every copy.

## Evidence and gaps
A one-off in-process run did 100 random rounds with 400 proposals in flight: stop one node or all, erase one disk in about
half of the rounds, restart, compare. No acknowledged value was lost or reordered.

The gate is not model-checked or tested under power loss. A round is not atomic: an entry could move from a peer not yet
polled to one already polled while the first loses its disk. Nothing fences an old process that has the same id. Damage that
appears in the log while a node runs is not tested.
