# Many readers, and oversized input

## Problem

Reads ran on the state thread and shared 256 permits with writes. Each search or statistics request copied every pending
change there, and each explanation ran its own simulation. `benchmarks/run cluster-readers` reproduced this on release 0.2.0:
with 10,000 pending changes, 4,000 pages and 4,000 waiting clients, 300 of 300 submissions failed.

## Options

| Option | Outcome |
| --- | --- |
| Separate permits only | Not built alone. The state thread would still run 5,900 reads a second, many of them linear in the queue |
| Responses cached for 1 s | Not built. A client would not see its own write, and thousands of explanations of distinct changes share no cache entry |
| Reads on the planner's copy | Not built. Readers would delay planning, and a long round would make pages stale |
| A third copy of the state machine, with batches (chosen) | Each entry is applied once more. All waiting reads of one kind share a computation that starts after they arrived, so they stay linearizable |

Batching explanations needed one simulation for many changes: each trial now samples every node's land time, whether or not
the node lands in that trial.

## Measurements

Three alternating runs on 32 idle AMD EPYC cores, with `--warmup 10 --duration 15`. The first column already has per-target
order. The copy, the batches and the separate limits were measured only together.

| Measure | Before | After |
| --- | --- | --- |
| Failed submissions of 300 | 300, 300, 300 | 0, 0, 0 |
| Submission p99 without readers, ms | 47, 30, 23 | 19.6, 19.8, 26.0 |
| Submission p99 with readers, ms | none succeeded | 43.5, 47.0, 51.8 |
| Greatest age of a page, s | 24.9, 25.5, 26.2 | 2.99, 2.98, 3.01 |
| Delay of a 5 s poll at p99, s | 17.0, 15.6, 17.2 | 1.0, 1.1, 1.0 |

The goal was a p99 within twice that without readers. These runs give 2.2, 2.4 and 2.0. The probable cause is contention for
cores, because the coordinators and the load generator share the machine. On a machine with a load average above 100, a fifth of
the submissions still exceeded the client's first timeout of 0.8 s.

Profiles found that a new search allocated one regular-expression matcher for each field of each change, and that a batch
thread sometimes sent a response itself. Both were fixed before the runs above. Three later changes are not in those runs:
no header cache for each connection, gzip level 1, and a longest pause between batches of 120 ms instead of 250 ms.

## Oversized input

Under a 512 MiB heap, 64 requests with a million targets each stopped a coordinator of release 0.2.0, because it built the JSON
tree before it counted the targets. A first pass over the tokens now checks array sizes and string lengths in constant memory.
A valid batch can still hold a million targets, so the tokens in flight are limited too.

The first version left string lengths to the records' constructors. A long id at the end of such a batch was then refused only
after 2.5 s on a busy machine.

## Land estimates
With 4,000 pages on six cores, explanations took 12% of the coordinators' CPU time, the HTTP and response threads 23%, the collector 15% and the compilers 33%. The state thread took 1%.
A sixth of the explanations' time went to two hash lookups in inner loops, which now use an array and an identity map. The oldest page was afterwards 2.7, 2.8 and 2.6 s old, but that
includes the three later changes above, and this one was not timed alone. A submission's p99 still rises by a factor of 1.7, 3.5 and 2.5. It is the fourth slowest of 300.
