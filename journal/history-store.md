# Keeping the history exact during log replay

## Problem
Ten million final changes do not fit a 1 GiB heap, so they go to disk. But the state machine reads them: a submission
whose id is already final is a retry and has no effect. If the disk is ahead of the log position after a restart, replay
skips that submission and the replica diverges. This was seen by reading `SubmissionManager`, before any code existed.

## Options
Only the last was built and measured. The others were rejected on reasoning.

| Option | Why not |
| --- | --- |
| A durable database whose reads hide rows beyond the applied position | A second durable copy must agree with the Raft snapshot after power loss or a disk rollback, and a lagging follower needs checkpoints anyway |
| A disposable database, checkpointed on the state thread | The checkpoint flushes and syncs the memtable while commands wait |
| **A disposable database, checkpointed on another thread** | Chosen |

The history is append-only, so two counts (final changes and events) identify any earlier version of it. The state thread
records them and copies the pending state. The checkpoint, taken later, holds a superset, and loading deletes the excess.
The database needs no write-ahead log, and there is one recovery path for a restart and for a snapshot from the leader.

Event expiry is the one deletion, and it would break the superset rule. So readers compute expiry from the event count,
and rows are deleted only when a snapshot is written, up to that snapshot's own position.

## Numbers
`docs/internals/storage.md` has the figures at 10 million changes. By itself, moving the write off the state thread cuts the pause
from the whole save (182 to 224 ms) to 21 to 26 ms. With no pending change the pause was 0.2 ms, so it follows pending
work. Peak resident memory was 553 MiB at 6.5 million changes, with a 512 MiB heap limit. On a 30 MiB file system, the
store stopped with "No space left on device" and the file's name.

Not measured: a cold page cache, and changes with many builds or long paths, whose rows are larger.

## A mistake
The first version deleted the working database at start before taking any lock, so a second process on the same directory
would have destroyed the first one's files. RocksDB's own lock comes too late. The store now locks its directory first.

## Summaries in the index rows
A page of 100 final changes took 100 point reads of whole records, whose size grows with targets and builds; one measurement
through the API gave 28 ms. The rows of the state and author indexes now hold what a list shows, so a page is one range scan.
With 10 million changes the snapshot grew from 2.3 to 2.7 GB. I did not time the two versions side by side.

## Listing one author's changes
With 10,000 pending and 10 million final changes, this list took 7.8 ms at p50 and the list of landed changes 3.4 ms. I expected
RocksDB, but the profile showed the state thread: it read every pending change to compare its author, through five pointers
each. The dependency graph now indexes changes by author (7ffe06d). The gap between the two lists fell from 4.4 and 5.7 ms in
two runs to at most 0.2 ms in three, and the author list's p99 over its first 500 requests from 41 ms to between 21 and 23. The
machine's load differed between runs, so the gap is the better measure. A list by target, or from a cursor, still scans.

Cold lists still miss 20 ms. Warm-up requests before a coordinator reports ready were not tried.

## Listing one target's changes
The graph already indexes changes by target, and the list now reads that index (739ff2e). `benchmarks/run cluster-history
--final-changes 200000 --requests 500` ran alternately on an idle 32-core AMD EPYC machine, with 10,000 pending changes and a
1 GiB heap. This list reads no final change. Times are in ms, for runs 1, 2, 3.

| | 7fd83b9: scan | 739ff2e: index |
| --- | --- | --- |
| One target, warm p50 | 6.9, 8.1, 7.4 | 2.5, 2.8, 2.1 |
| One target, warm p99 | 12.0, 14.2, 14.2 | 9.7, 9.1, 9.1 |
| One target, cold p99 | 27.2, 27.3, 22.5 | 16.8, 18.5, 14.8 |
| Status of the queue, warm p50 | 2.1, 2.7, 2.3 | 2.3, 2.7, 2.1 |
| Status of the queue, cold p99 | 24.9, 17.8, 19.8 | 16.8, 16.0, 15.1 |
| 100 landed, cold p99 | 52.3, 54.3, 30.1 | 27.7, 49.5, 22.7 |

The scan took about 5 ms of the state thread. The list now costs as much as the cheapest read. The other rows' code is the same
in both commits, so they show the noise.

Other cold lists still miss 20 ms, here by more than with 10 million changes; I did not find out why. The cheapest read alone
takes 15 to 25 ms at p99 in that phase, so faster list code would not reliably meet the goal. Warm-up requests would lengthen
every restart to speed up a few reads, of which the slowest took 270 ms, and were not built. A page from a cursor still skips the
earlier changes one by one.

In a profile of the cold phase at 006316f, with 10 million changes, the JIT compilers took 38% of a coordinator's CPU time,
RocksDB's compaction 41%, and the HTTP and state threads 6%.

## Two measures of an event's size
`EventRoutes` bounds a page by list elements, and the history's buffer by `HeapSizes`. One measure cannot serve both. A build's
dependency is a 4-byte reference on the heap and a whole id in JSON, and a final change's event holds its builds only on the heap.
A heap bound that keeps a page at 200,000 ids, 0.8 MB, would end a page of small events at about 3,100 instead of the documented
10,000. Both stay.

## Details that the manual omits (release 0.4)

A coordinator saves a snapshot every `timings.snapshot_interval`, and earlier after 20,000 entries or a start that replayed
at least 1,000. While a peer downloads its snapshot, it postpones the next for up to 30 minutes, so that the log keeps the
entries that the peer needs next.

Pending changes are on the heap. Final changes and events are in a RocksDB database under `history/`. Every start rebuilds
that database from the snapshot and the later log entries, so it needs no backup. The database and the snapshot share files
through hard links: keep the data directory on one file system that supports them. The newest final changes and events also
stay on the heap until the thread `mergeq-history` has written them. A snapshot or a list first waits for those writes.

An I/O error while applying an entry, such as a full disk, stops the coordinator. A snapshot file that is missing, corrupt or of
an unknown version gives an error that names the file. RocksDB verifies each block of a table file whenever it reads that block.

## Exact rules and limits in release 0.6

### Files

Pending changes are in memory. Final changes and events are in a RocksDB database under `history/`, which every start rebuilds
from the snapshot and the log. The two share files through hard links, so keep the data directory on one file system that supports them.

### Retention

Final changes, sign-outs and uses of controls are kept forever, so a repeated id is always recognized. Of the other events, the latest 20 million are kept, which is 83 hours at
12,000 changes an hour. Events have the same numbers on every coordinator, so a cursor survives a failover.

### Formats

The schemas are in `protocol/src/main/protobuf/mergeq/storage`. An *envelope* is a version byte, a Protobuf message, and the big-endian CRC-32C of both.
The version is 1, except that the manifest has the queue's rules version.

| Data | Format |
| --- | --- |
| Log entry | Envelope of `LogEntry`: a time and a batch of commands |
| `queue.snapshot` | Envelope of `ClusterSnapshot` and the default queue's `QueueSnapshot`: sessions, controls, pending changes and builds |
| `snapshot.manifest` | Envelope of `SnapshotManifest`: the history's length and files. Its version also covers the history rows |
| `incarnations`, `addresses` | Envelopes of `Incarnations` and `Addresses` |
| History files | A RocksDB 8.8 checkpoint. Loading discards rows beyond the manifest's length |

In the history keys, numbers are 8 bytes, big-endian. `index` counts changes in the order in which they became final, and
`state` is `L`, `F` or `C`.

| Key | Value |
| --- | --- |
| `c` index | `FinalChange` |
| `i` id | The change's `c` key |
| `l` id | The id of the change with which the submission of this id was answered |
| `s` state index | `FinalChangeSummary`, of the default queue |
| `a` author state index | The same. A name is stored as its decimal count of UTF-16 code units, `:` and its text |
| `t` queue state index, `b` author queue state index | `FinalChangeSummary`, of another queue |
| `n` queue number | The `c` key of the queue's final change with that number, unless the number equals its index |
| `d` queue sequence | For each removal of a queue, where the events and the final changes of its successor start |
| `w` build | The event that funded a build or a run, and its queue, unless that is the default one |
| `e` sequence | `QueueEvent`. The event of a final change holds only its id |
| `o` sequence | `QueueEvent` of an operator control |
| `q` sequence | The id of the change that was accepted or released with this sequence number |
| `r` | For each epoch, its cursor offset and the last event sequence before it |
| `u` | For each epoch that ended with the loss of a majority, its cursor offset and its last event that was known to be committed |
| `v` session id | Empty. The session's user has signed out |

Dependencies are not stored, because they follow from the order and the targets. From rules version 2, a
build's assumptions are [Roaring bitmaps](https://github.com/RoaringBitmap/RoaringFormatSpec) of sequence numbers.
