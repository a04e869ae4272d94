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
