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
