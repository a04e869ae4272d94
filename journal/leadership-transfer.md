# A leader that still replays its log

## Problem
In [the second audit](audit.md#second-audit), the node elected after a power loss needed 11.7 s to become ready, and its
followers 4 s. A leader proposes nothing until it has applied the entries of earlier terms.

## Options
Only the last was built. The others were rejected from the source of SOFAJRaft 1.4.1.

| Option | Why not |
| --- | --- |
| A node does not stand for election until its replay ends | This was my first idea. The commit index is not stored, so after a restart of all nodes the replay begins only when a leader commits. The rule would either never apply, or elect nobody |
| Store the commit index, and replay before the election | It adds a file that must agree with a rolled-back or damaged log. The slow node may also hold the only log that can win |
| `transferLeadershipTo` | It is refused as busy until the term's first entry is applied, which is the end of the replay |
| Step down | The next election needs a timeout, and the same node can win it |
| **Send `TimeoutNow` to a ready peer, and keep leading** (ce73841) | Chosen |

The peer starts an ordinary election, whose votes pass the restart gate, so the gate's model is unchanged. No node is kept from
standing, and a lost request leaves the leader in office. The peer must have applied the leader's whole log, so it has no
reason to transfer again. Nodes of earlier releases do not report their applied index, and are never chosen.

The leader first waits one election timeout, because replays usually end close together. If its own ends just after the request,
it may append an entry that makes the peer lose, which costs one more election.

## Evidence
`LeadershipTransferTest` restarts 3 and 5 nodes and blocks the elected node's replay. Without the transfer nothing commits within
the test's 60 s. With it the others commit while that node has applied nothing. The restarts of the audit were not timed again.

## The end of the replay
`QueueMonitor` polled for readiness and used the wall clock for the events between two polls, and `ModeCheck` polled a read
barrier. The gate now calls `LogStateMachine.onReady` before the node reports itself ready, and both use that (1bb4e4f).

## Details that the manual omits (release 0.4)

When the leader stops answering, the others elect a new one after `timings.election_timeout`. A leader that no majority
answers steps down after twice that time. A coordinator does not count time during which it is itself paused or gets no CPU.
A leader that is still replaying its log transfers the leadership to a peer that has been up to date for one election timeout.
