# Client failover and the order of a replay

Figures are single runs at commit b62e0a2: 3 coordinators and 4 workers on one shared 32-core machine with a load
average of about 20.

## Problem
A paused coordinator accepts TCP connections and never answers, so only a timeout detects it. A replay must have its
changes accepted in workload order through such a fault, at 70 or more a second.

## Decision
Every request is idempotent. The client allows an attempt 0.8 s, then rotates. A fixed short timeout would never complete
on a slow cluster, so it doubles after as many timeouts as there are coordinators. `HttpURLConnection` has no write
timeout, so each attempt runs on another thread.

Replay keeps one request in flight. A copy that a paused coordinator delivers late repeats an accepted id and has no
effect, so order needs no support from the server. The rate is bounded by one commit per round trip. A batch route or a
predecessor field would remove that bound; neither was built, because the plain form met the rate:

| One hour of `peak` | Offered rate | Acknowledgement p50, p99, maximum | Most behind schedule |
| --- | --- | --- | --- |
| Seed 1, speedup 120, cold JVMs | 39/s | 11.8, 52.4, 358 ms | 1.07 s |
| Seed 2, speedup 360, warm JVMs, leader stopped for 5 s | 121/s | 5.6, 14.2, 2,478 ms | 2.51 s |

The reference checker accepted both logs and computed the same metrics. A cold cluster's median allows only about 85 a
second, so a batch route is the next step for higher rates.

The replay's origin on the cluster's clock is the client's start time, clamped to the interval that the requests allow.
Taking the earliest acceptance as the origin was rejected on paper: it hides submission delay, which the speedup multiplies.

## What failed
- Status 413 without reading the body: the client was still writing 9 MB, saw a closed connection, and retried for its whole
  60 s timeout. The server now sends the refusal and then discards up to 64 MiB.
- Jackson calls a record's constructor before it reports unknown fields, so `"target"` gave "targets must list at least one
  target". After a constructor fails, the reader now checks the field names first.
- With `LC_ALL=C`, the JVM decoded a Chinese id to replacement characters, and the change was accepted under that id.
  `submit` now refuses such arguments.
- The training run for the class-data archive answered with another error shape, which the client treats as retryable.
  It now uses the API's own record.

## Start-up time of `status`
Nine alternating runs through `./mergeq`: 0.54 s minimum, 0.56 s median, 0.62 s maximum. The guess that picocli's Groovy and
`java.sql` lookups mattered was wrong: with both disabled, 0.53, 0.57 and 0.62 s. In a class-load trace about 0.2 s lies
between the first picocli class and the first configuration class. 170 picocli classes load from the jar and not from the
archive, so that is the largest remaining cost.

## Exact rules and limits in release 0.6

### Submitting

Submissions and cancellations are safe to repeat. After a timeout, a closed connection or status 503 the outcome is unknown, so send the same request again, to any coordinator.
An `id` is any text without control characters, except `.`, `..` and a blank text. Checks of the mainline have the head `(mainline)` in events, and only their `kind` tells them from builds of a change with that id.
An unknown, repeated or mistyped field or query parameter is an error. A submission may have `"priority": "low"`.

A cluster with a repository accepts branches: `{"id": "fix-42", "ref": "my-branch"}`. Use the `id` of the response, because the branch
may already be pending under another one. If the answer is `in_progress`, repeat the request to the same coordinator.

A cluster without a repository accepts simulated changes, whose fields are those of a workload file.
A batch enters the queue in its order. An invalid change or a full queue refuses the whole batch, but a reused id or an unknown parent rejects only that change.
A change inherits the targets of its pending `parent`. They count toward `max_targets_per_change`, and one batch may inherit at most 1,000,000.

### Limits

| Limit | Value |
| --- | --- |
| Request body, targets on a change, pending changes | `limits` in the configuration |
| Memory of pending changes | Half of the coordinator's heap, so 1 GiB by default. Give all coordinators the same heap |
| JSON nesting | 16 levels |
| Length in UTF-16 code units | id 200, author 320, title 1,000, target 1,000 |
| Payloads of the dependencies in one build | 8 MiB. Beyond that, the change is built once enough of them are final |
| Defects on a simulated change | 2,000 |
| Page size | 1,000 changes or 10,000 events |
| `wait_ms` | 25,000 |
| Concurrent requests to one coordinator | 256 writes, 20,000 branch submissions that wait for git, 40,000 reads (20,000 of them long polls), 2,000 event streams and 5,000 reads of logs |
| Responses above 32 KiB that clients are still reading | An eighth of the heap, and 2,000. Beyond that, such a read gets `overloaded`, and such a stream ends |
| Concurrent large bodies | By default 16 above 256 KiB. Those above 1,000 JSON tokens share one token for each KiB of heap |

A batch of over 5 MiB is committed in parts, so its later changes can get `queue_full` alone. A long queue also answers `queue_full` while its planner is over 1 s behind. A full queue still acknowledges the retry of an accepted id.

### Simulation and workloads

Each combination of workload, policy and budget is one row, with medians over the seeds. A run is deterministic, has no machine faults, and spends no time on planning
or replication. `--check` checks the promises, and exits with status 1 if one is broken.

| JSON key | Meaning |
| --- | --- |
| `p50_min`, `p95_min`, `p99_min`, `fail_p95_min` | Nearest-rank percentiles of the minutes from submission to landing, or to failure |
| `small_queue_p99_min`, `normal_priority_p99_min` | `p99_min` of the queues that have under 1% of the changes, and without the changes of low priority |
| `max_min` | The longest time from submission to landing |
| `false_rejections` | Failed changes that had no active defect and no failed parent |
| `intermittent_landed` | Landed changes that have an intermittent defect |
| `builds_per_change`, `build_minutes_per_change` | Builds and their slot time, including the time to cancel them |

### Replaying on a cluster

`mergeq replay ours.jsonl --speedup 120` submits a workload to a running cluster, checks the event log, and prints the same metrics. The
speedup divides arrival times and build durations, but not leases or elections. Start with an empty queue, because other changes can fail the workload's builds.
A replay sends each change's `queue` and `priority`, and adds the queues that the cluster lacks, which needs an administrator.
