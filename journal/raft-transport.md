# The Raft transport, commit notices and failover

## Problem
SOFAJRaft's gRPC transport has no authentication and exposes membership commands. Version 1.4.1 also has two liveness bugs
that upstream fixed later, and it pings a disconnected peer synchronously while it holds the node's lock.

## Transport
One gRPC service carries six message types, behind an interceptor that checks headers before any message is parsed.

- The leader always pipelines appends. Unary calls can overtake each other, and each reordering costs a rejection and a
  probe, so appends use one ordered stream per peer. Everything else is unary. I did not build the all-unary variant.
- `checkConnection` always returns true, so no ping blocks an election.
- **Responses stall after a reconnect** (upstream pull request 1279): the fault is in a request processor that we do not use.
  A test resets all connections 15 times, each time after 500 proposals.
- **The lock leaks on a vote timeout** (upstream pull request 1281): `stepDownWhenVoteTimedout` is off, and `RaftNode` steps down
  under its own `finally`. With the stock setting, the regression test times out; with ours it passes.

## Commit notices
Followers dispatch builds from their applied state, but learn of a commit only from the next append or heartbeat. One
option was an empty entry after each funding entry, which costs a sync on every node; it was not measured. The leader now sends
an empty append with the commit index on the ordered stream.

`./mvnw -pl replication -am test -Dtest=ReplicationBenchmark -Dsurefire.failIfNoSpecifiedTests=false` runs three nodes in one
JVM on loopback, with 256-byte entries and sync on. The machine had 32 cores, JDK 17 and a load average of 21 to 34 from
other work. Commits bd111d0 and 74e3353 ran alternately, three times each.

| | Without notices | With notices |
| --- | --- | --- |
| Proposal to follower apply, p50 (ms) | 62.4, 62.5, 62.1 | 2.1, 2.6, 2.3 |
| Commit and then follower read, maximum (ms) | 68, 64, 52 | 14, 36, 22 |
| Commit, p50 (ms) | 1.5, 2.1, 1.9 | 1.7, 1.9, 1.7 |
| Commit, p99 (ms) | 5.7, 5.6, 8.2 | 5.3, 4.9, 6.8 |
| Commits a second, 1,000 in flight | 58,000, 80,000, 54,000 | 61,000, 56,000, 61,000 |

An earlier run without notices, at a load average of 40, gave 34,000 commits a second, so any throughput cost is within the noise.
A bare append and `fdatasync` took 0.3 to 0.4 ms, which is the floor for a commit. A leader read, which does not touch the disk,
took 1.3 to 1.5 ms, so most of the gap is probably thread handoffs on a busy machine. I did not profile it: the scale target
needs about 30 commits a second.

## Failover
Three coordinator processes; time from SIGSTOP of the leader to a successful read through a follower's HTTP API. Each setting
had one series of 10 trials.

| Election timeout | Median (s) | Range (s) |
| --- | --- | --- |
| 1 s | 1.8 | 1.12 to 2.24 |
| 600 ms (chosen) | 0.86 | 0.69 to 1.25 |

A follower checks for silence only when its timer fires, so detection takes up to 2.5 timeouts. In process, from stalling the
leader's connections to the next commit, 20 trials at 600 ms gave a median of 0.82 s and a maximum of 1.38 s.

## A mistake
SOFAJRaft reads its pool sizes in a static initializer. One call to its `Utils.fsync` before the properties were set gave each
coordinator 32 threads in one pool. With the order fixed, a coordinator has 21 Raft threads in total.
