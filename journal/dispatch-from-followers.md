# Dispatch from followers

## Problem
Worker streams are spread over all coordinators, so a funded build must reach a worker that is usually not connected to the
leader.

## Options
1. **The leader routes every message through the follower that holds the stream.** Not built. It needs a leader-side routing
   table that is rebuilt in every term, a push stream to each follower, and the leader encodes every build request.
2. **Each coordinator dispatches from its own applied state.** Chosen. Dispatch is a consequence of committed state, so it
   needs no leadership. Followers forward only commands and lease renewals, as batched unary calls.

The cost of option 2 is that follower apply lag becomes dispatch latency, and SOFAJRaft sends the commit index only with the
next append or heartbeat. Two remedies were run, on 3 coordinators and 4 workers with `peak` at speedup 120. The figures are
the time from the funding entry's stamp to `build_started` in the activity log, as a range over the workers.

| Remedy | Run | p50 | p99 |
| --- | --- | --- | --- |
| The leader proposes an empty entry after each funding entry | 1,180 changes, 15,113 builds, 154 s | 5 to 9 ms | 323 to 417 ms |
| The replicated log pushes the commit index | 300 changes, 4,949 builds, 44 s, every process killed once | 16 to 19 ms | 315 to 479 ms |

These are single runs on a shared 32-core machine at a load average of 18 to 36, and the second ran on cold JVMs throughout,
so they do not rank the remedies. The push was kept because it writes nothing to disk and also serves follower reads. The
cause of the p99 is not known. Over the first run the leader's state thread used 13 s of CPU, its gRPC event loops 31 s and
its JIT compilers 28 s.

A follower answers a heartbeat only after a read barrier. Otherwise a lagging follower would keep its workers' leases alive
while dispatching nothing to them.
