# Draining a queue on 1,000 workers

No run on 1,000 workers had reached an empty queue; [the last one](audit.md#1000-workers) was stopped with two changes pending.

The workload is two hours of 12,000 changes an hour in 100 queues whose rates follow Zipf's law, each a copy of `peak`, with a budget of 8,000.
`fault-tests/run load` replays it at speedup 10 over TLS, on 1,000 workers of 10 slots.

## One machine

Ten processes of `benchmarks/run worker-pool` ran 100 workers each, on seed 1. The leader was killed for 30 s, one of those processes was killed, and two coordinators were stopped for 20 s.

- All 24,166 changes ended, in 1,279 s. Latency was 31.4 minutes at p50 and 66.3 at p99.
- The simulator gave 24.2 and 47.5 with one worker, but 27.4 and 69.1 with 1,000. [Trust across queues](trust-across-queues.md) has the cause and the fix.
- `verify --strict` reported P5: one slot returned 8.9 s after its build. Other programs had raised the machine's load above 120, and the coordinators lost their leader at that time.

## The question for separate machines

One machine shares its cores, page cache and clock among all nodes. So it leaves open whether the queue drains, passes `verify --strict` and stays within 20% of the simulator's p99 when

- every worker is a process with its own connection across a network,
- the leader loses its unsynced writes and its connections without closing them,
- a tenth of the workers lose power, and
- a real partition removes the quorum.

The smallest cluster for that has three coordinators of 4 cores, a client of 2, and 40 machines of one core and 4 GiB. Each of those runs 25 worker processes, which its memory limits.

## Separate machines

`66e8a680` replayed seed 50001 once, on virtual machines with round trips of 2 ms or more, whose processors can differ twofold. It took 21 core-hours.

| Time | Fault | Effect |
| --- | --- | --- |
| 295 s | The leader lost power, and restarted 30 s later | The slowest submission took 1.8 s. The node was a voter again 6 s after its start |
| 385 s | Four machines with 100 workers lost power for good | The slowest submission took 0.4 s. No other worker was ever suspected |
| 507 s | The three coordinators were cut off from each other for 21 s | Nothing landed, none of 1,012 requests succeeded, and the slowest submission took 22.8 s |

| Measure | Cluster | Simulator, with 10 slots per worker and no fault | Simulator, with one worker |
| --- | --- | --- | --- |
| p50 and p99, in minutes | 26.2 and 53.4 | 24.5 and 53.0 | 24.4 and 51.0 |
| Landed, of 24,150 | 22,547 | 22,547 | 22,547 |

The queue was empty after 1,115 s, with no false rejection. Submissions took 20 ms at p50 and 70 ms at p99. `verify --strict --clock-tolerance-ms 100` passed on 290,021 events, 98,695 responses and the activity logs of all 1,000 workers.
The leader used about 2.8 cores, and a machine of workers a fifth of one.

The builds were simulated, so the run says nothing about a git server under 1,000 workers. The workers' activity logs were on a disk that kept unsynced writes, so that the lost workers could be checked too.
