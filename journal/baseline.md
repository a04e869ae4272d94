# The baseline commit

The tag `baseline` is commit `7b4511f`: the first version that ran the whole job on a replicated cluster. Its default
policy is `best-first`, with one fixed land probability of 0.9. Later versions are measured against it.

Figures are single runs on a shared 32-core machine. Latencies are minutes of workload time.

| Run | p50 | p99 | Build minutes per change | Other |
| --- | --- | --- | --- | --- |
| `simulate`, 6 h of `peak`, seed 101 | 688.0 | 1,152.9 | 166.7 | The oracle: 21.4 and 24.9 |
| `simulate`, 6 h of `sparse`, seed 101 | 44.9 | 133.0 | 49.9 | |
| `replay --speedup 120`, 1 h of `peak`, seed 1, 3 coordinators | 116.1 | 216.9 | 181.4 | 153 s; acknowledgement p50 7.3 ms, p99 22.8 ms |
| `demo` (30 min of `peak`) | 85.5 | 153.3 | | 99 s |
| `./mvnw verify` | | | | 3 min 58 s |

One hour of each profile, seed 1, simulated at `0c951b5`, a few commits before the tag. An independent checker accepted
each log, and that of the replay.

| Profile | p50 | p99 | Profile | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| `peak` | 119.1 | 216.2 | `high-failure` | 130.0 | 193.1 |
| `sparse` | 22.6 | 54.4 | `prerequisites` | 140.5 | 208.9 |
| `fail-fast` | 93.1 | 157.6 | `opaque` | 174.1 | 334.7 |
| `flaky` | 130.1 | 236.9 | `low-budget` | 126.8 | 228.1 |
| `flaky-targets` | 120.0 | 232.0 | `scale-10x` | 170.4 | 290.0 |
| `many-targets` | 110.6 | 188.5 | | | |

The plain form diverges: its latency grows with the length of the run, and it spends nine times the oracle's build minutes.

## The enumerator

The problem was to yield paths in descending probability without ever yielding one in which a stacked change lands and its
parent does not.

| Option | Outcome |
| --- | --- |
| Treat dependencies as independent and filter invalid paths | Not built. It gives wrong scores to paths that drop a whole stack, and a stack of n has n + 1 valid paths among 2^n |
| Compose streams: a stack is a stream of its valid outcomes, and a head is the lazy product of its factors | Chosen. It is exact, and the same product later took tables of correlated suspects unchanged |

The first version created the successors of a path as soon as it yielded the path. Each level of a nested stack then asked
the next for one rank more than it needed, and a stack of 5,000 overflowed the call stack. Successors are now created on the
next request.
