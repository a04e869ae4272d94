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

## Exact rules and limits in release 0.6

### The web page

Search and statistics cover the pending changes and the latest 5,000 final ones; an exact id finds a change of any age. For another period, run
`mergeq statistics --since 7d --until 2027-01-31`, which samples 5,000 changes if there are more. Statistics divide latency by its cause:

| Waiting for | Time during which |
| --- | --- |
| `landing_build` | The build that landed the change ran |
| `dependencies` | That build had passed, but a dependency had no verdict |
| `failed_builds` | Its only builds failed or were lost |
| `other_builds` | Its only builds were refuted, or confirmed a pass |
| `no_build` | The change had no slot, or was held |
| `push_or_pause` | It was ready to land |

A change's build time is divided equally among its targets, of which the first 100 count. A *flake* is a build that failed although its assumptions held and its change landed.

### Lists

A list has the pending changes in queue order, then the final ones, newest first. For the next page, repeat the filters with the response's `cursor`,
on any coordinator. A change that is pending throughout appears once, even if it moves. One that becomes final between two pages can appear on both.

### Long polls and events

With `wait_ms`, a request waits up to that long until its change is final, or until there is a new event.

An event cursor is the number of the last event that you have seen. Without one, `/v1/events` starts at the oldest retained event. To
start from now, use the `event_cursor` of `/v1/queue`, or open a stream:

Cursors count the events of all queues. A page that omits events of other queues lists each event's cursor in `cursors`, and can be empty before the end of the log, so always
continue from `next_cursor`. The events of workers and of the budget belong to `default` and to `*`.

Each Server-Sent Event has its cursor as its `id`, and a heartbeat arrives every 5 s. If the stream ends, reconnect to any coordinator with the

### Threads

| Coordinator thread | Work |
| --- | --- |
| `mergeq-state` | Applies committed entries and handles worker messages. Other threads hand tasks to it, so the queue needs no lock |
| `mergeq-planner` | Applies the same entries to its own copy of the queue, and runs the planner |
| `mergeq-read` | Keeps a third copy, from which the `http-*` threads answer all waiting reads of one kind with one computation |
| `mergeq-history` | Writes final changes and events to the history |
| `mergeq-targets-*` | Run the target commands. A submission that waits for one holds no thread |
| `mergeq-task-*` | Run the submissions and the landers of all queues |

Because of the copies, neither a planning round nor a read delays a submission. An exception in a read fails that request, one in the planner rebuilds the planner,
and one in the lander is narrowed to its change. Any other one on the first four threads, and an `Error` on any thread, stops the node.

`Controller` and `Worker` receive their clock, scheduler, log and transport as constructor arguments, so the
fault simulation can run them in virtual time.

### Commands and reads

A coordinator forwards its commands to the leader in batches. The leader writes them as one log entry, and answers once a quorum has it on disk. A read waits until the local replica has
applied everything that was committed before the read began. A request that no quorum answers in 3 s fails, although its command may still take effect.

The leader stamps each entry with the queue's time, which follows its monotonic clock. A new leader continues from the last stamp, or from a later time that a majority of the wall clocks
have reached. A minority of wrong clocks therefore cannot move the time ahead.
