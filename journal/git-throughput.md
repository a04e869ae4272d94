# Twelve thousand changes an hour on git

## Problem

On 50,000 files and 8 busy cores, landing was reported to saturate at 1.1 changes a second, against a target of 3.3. Mirrors grew
until `git gc` gave up.

## Roofline

Whoever receives a commit runs git's connectivity check, which walks a whole tree. One trace each on 200,000 files, with git 2.39.5
at a load average of 50:

| Step | Time | Of which the walk |
| --- | --- | --- |
| Fetch a branch | 245 ms | 176 ms |
| Push a pin, with 2,000 refs on the remote | 120 ms | none |
| Push a landing | 362 ms | 225 ms, on the server |

A submission therefore needs about 0.4 s, and 3.3 a second need 1.3 cores. A landing needs one fetch, one push and 8 ms a change, so
about 0.6 s for any small batch. A change may wait for one landing before its own, so the limit from pass to push is about 1.2 s.

## Changes

| Change | Gain |
| --- | --- |
| Remember which commits are complete, and move the mirror's mainline ref after a push | A landing walks the tree twice, once here and once on the server. By the code, it did so up to six times |
| Run a submission's git commands under `nice -n 5` | On busy cores a landing gets three times the share of a submission. On idle cores it does nothing |
| Refuse a submission only after one with the same branch or commit, an edit of the graph, or a direct push | Unrelated submissions and landings cause no retry, and submissions of one coordinator share no lock |
| Keep an index of pending changes that follows a log of edits | The state thread's work per submission is constant. Computing targets still scans the pending impacts, on another thread |
| Pack loose objects once they exceed 16 MiB, and delete unreachable ones after 3 days | See below |

These gains come from reading the code. They were not timed one by one.

Limiting concurrent submissions during a landing was not built: it would delay them on a slow remote while cores are idle.

## Disk

Each trial merge writes a root tree, which has 56 KB for 2,000 directories. `git gc --auto` packs only reachable objects.

| Option | Result |
| --- | --- |
| Prune after minutes | Not built. A prune can delete an object between the check for it and the merge that reads it, and it walks the whole history |
| A scratch object directory for each build | Not built. Checkouts, the sandbox and target analysis would all need to know it |
| A geometric repack, which includes unreachable objects and deletes none | Chosen. The trees become small deltas |

## Result

One 10-minute run of `benchmarks/run git-throughput --seed 62` on 32 idle AMD EPYC cores met both goals: a p99 of 740 ms for a
submission (maximum 1,605 ms) and 1,907 ms from pass to push (maximum 2,848 ms). The medians, 376 and 914 ms, are near the roofline.
The largest mirror stayed between 39 and 61 MiB. Release 0.2.0 was not run on this benchmark, so the gain over it is unknown.

## A lost run

The first 10-minute run exceeded its timeout of 14 minutes, and a pipe lost its output. I guessed that 12 slots were too few, and
doubled them. A shorter run then showed that deleting 12 checkouts takes over 2 minutes, which may have been the cause instead.
