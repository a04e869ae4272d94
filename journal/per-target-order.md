# Dependencies as per-target order

## Problem

Every pair of conflicting changes was an edge in two lists, and every build listed the ids of all its dependencies: on the heap,
in snapshots, in three events and in the history. A repository without a targets file has one target, so all of this was
quadratic. With 3,700 changes pending, the leader had 777 MiB of live heap, funded nothing, and took up to 14 s for a read.

## Design

Each target has an array of its pending changes in queue order, and edges are derived when needed. A landing reads only the next
change of each target and the heads that omit it.

A build must still be able to name its assumptions years later, because the event log and `GET /v1/changes/{id}` list them.

| Option | Outcome |
| --- | --- |
| Store only the omitted changes, and reconstruct the rest from the history | Not built. Each read would decode the targets of every change that was pending at the time |
| Runs of sequence numbers in an encoding of our own | Not built. A membership test is linear, and a target that half of the changes share needs a run for every other one |
| Roaring bitmaps of sequence numbers, and one history row from each sequence to its id | Chosen. A build on 5,000 consecutive changes takes under 200 bytes, and no set within 65,536 sequences more than 8 KiB |

Rules version 1 keeps the lists of ids, because an older coordinator may receive the snapshot.

## Results

`benchmarks/run shared-target --pending 4000`, three alternating runs on 32 idle AMD EPYC cores:

| | Pairs | Per-target order |
| --- | --- | --- |
| Live heap | 198 to 199 MB | 31 MB |
| Submission, p50 | 0.24 to 0.33 ms | 0.008 to 0.015 ms |
| Funding, p50 | 0.28 to 0.35 ms | 0.26 to 0.31 ms |
| Build request, p50 | 0.36 to 0.45 ms | 0.74 to 0.89 ms |
| Cancellation, p50 | 10 to 15 ms | 0.5 to 0.8 ms |
| Landing all at once | 8.5 to 11.3 s | 0.09 to 0.13 s |
| Restoring a snapshot | 2.6 to 4.1 s | 0.16 to 0.19 s |

With 10,000 pending, the heap is 59 MB. The arrays and the bitmaps were measured only together. Build requests became slower,
because they now look up each sequence.

## What failed

- Deriving each change's dependencies while restoring a snapshot took 4 s for 10,000 changes. `DependencyAccumulator` now
  keeps one running bitmap per target.
- The successors of a landed change were listed once per shared target. Landing 100 changes with 10,000 targets each took 102 s,
  and takes 0.4 s without the repetitions.
- Writing the sequence rows directly made the state thread wait for RocksDB. They now go through the history buffer.

## Not done

A build request still carries one entry for each change in its tree, because the worker must apply each. Sending only the
difference from the previous request would help a worker with many slots. Each stream buffers at most 8 MiB.
