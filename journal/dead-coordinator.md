# Restarts beside a dead coordinator, and membership changes

## Problem
The [restart gate](restart-gate.md) waited for every peer. One dead coordinator blocked all other restarts, which with three was a
total outage. A lagging node also voted "as if" it held the longest log when no leader existed. That was safe, but the rule is that
a node catches up first. Members were fixed, and the steps for a new address deadlocked after a power cut.

## Which peers a restart needs
| Option | Result |
| --- | --- |
| Skip any one peer | Spin finds a vote before catching up after 1,204 states (`BUG_SKIP_ONE_VOTER`) |
| With five, any three ready peers: the design's candidate | Unsafe. The fourth may be only cut off, and hold the forgotten vote or acknowledgement; it completes its majority after the poll. Making it safe needs crash vectors, and a leader that discards counted acknowledgements, which SOFAJRaft cannot do. The restart simulation finds it in 3 of 1,200 seeds. Kept as the planted bug `voter-polls-only-a-majority` |
| Demote the dead peer, and wait for every *voter*: chosen for all sizes | The old proof carries over. The voters come from the most recent log of the round, both halves if it is joint |

Demotion stops when a majority of the voters would no longer outnumber a minority of the members: three keep two, five keep four.
With five, a node that restarts just after another died may be the one that gets demoted, and would then wait for the dead voter
forever. A learner therefore needs only the leader and a ready majority. My first rule omitted the leader. The restart simulation
then found, in 1 of 300 seeds with four members, that the leader could count a forgotten acknowledgement of the learner's own
promotion. It found that only after two changes: restarting a node right after its response is counted, and checking the right to
vote at every step instead of at elections. With the leader required, 1,200 seeds of each size pass.

**The cost, when the demoted peer was only cut off.** With three, if one of the two voters fails before the third is promoted
again, the cluster waits for that voter or for `cluster recover`. Before, the other two elected a leader once the partition healed.
That window does not shrink with a longer demotion timeout once the partition outlasts it, while the window in which a restart is
blocked grows with it. Hence 5 s. A peer cut off from only the leader is demoted too; asking the followers first came later, in
[link-faults.md](link-faults.md).

## Catching up without a leader
With two voters, a restart always ends the leadership, so the lagging node must copy the log itself. Feeding the copy through
SOFAJRaft's append handler would make it believe in a leader, so `LogCopier` appends to the log manager and reuses the snapshot
download. Release 0.2 cannot serve the copy. Falling back to the old vote would have hidden that, but it breaks the rule, and the
case needs two nodes behind an old one that is not re-elected.

## What the model found
| Variant | States | Result |
| --- | --- | --- |
| One change from three voters; 2 terms, 1 restart | 8.3 million | No error |
| Two changes from two voters | 13.6 million | No error |
| One promotion, and a replaced process that keeps running | 11.3 million | No error |
| Voters taken from the node's own log | 242,150 | Violation |
| Only the new half of a joint membership polled | 1.2 million | Violation |
| Incarnations exchanged only in polls | 585,108 | Violation: a promoted learner accepts the replaced process |
| Incarnations merged *after* a request is handled (my first model) | 4.6 million | Two leaders in one term. The code merges first |

The rule that a joining or leaving voter starts no election comes from reasoning about four members. The search for its
counterexample did not finish in 150 s, and no planted bug covers it. Adding, removing and recovering are tested on real Raft
nodes, but not modelled. My first restart simulation skipped the joint step by mistake, and reported a vote before catching up.

## SOFAJRaft 1.4.1, from its source
| Finding | Response |
| --- | --- |
| Turning a peer into a learner or back keeps the old replicator, then stops it | A learner has another peer id |
| A sole voter elects itself without any request, so the gate's filter never sees it | The vote storage refuses its own vote |
| `resetPeers` also changes the configuration that the log reports, so other survivors would not follow | The node's field is replaced instead |

Under heavy CPU load, the audit once saw a learner that never caught up: the leader released its snapshot reader, the download
failed, and no second one began in 70 s. I did not reproduce the interleaving. From the source, a failed heartbeat resets the
replicator's state during an installation, after which the next installation throws before any timer is set. `ReplicatorWatchdog`
replaces a replicator whose peer answers but has not advanced for 10 s. That would not cure a stall on the learner's side.

## Addresses and recovery
Addresses inside the peer id would have made a new address a new member. Each process announces its own instead, and `peers` takes
precedence, which keeps proxies and existing files working. A removed id gets an incarnation that no process can exceed.
I first let that marker also exempt the id from polling. A node with an old log would then learn that its old peers are gone and
conclude that it is the only survivor. The exemption is now only in the memory of the processes that answered the operator.
After a recovery that lost a majority, build ids can repeat, so the first leader closes every session before it funds anything.
That was not enough; see [recovery-epochs.md](recovery-epochs.md).

## On separate machines
[Performance](past-measurements.md#restart-beside-a-dead-coordinator-1) has the restart times. The same two runs also recovered from a
power cut without one machine (three and five coordinators) and from the loss of one of two voters, added a coordinator under TLS
before its peers trusted it, and removed three of five. Each command took 1.1 to 1.5 s. `verify` first reported P6, because it did
not know that a path may have four hedges.

## Cost in normal operation
`ReplicationBenchmark` before and after, alternately on a quiet 32-core EPYC machine. The third run after had 9 s of CPU steal.

| | Before | After |
| --- | --- | --- |
| Commits a second | 66,359; 98,604; 87,168 | 90,659; 87,721; 89,011 |
| One commit, p50 | 1.19, 1.25, 1.29 ms | 1.43, 1.16, 1.58 ms |

## The session that expired within 1.4 s
A worker creates a new session when its lease ends. If the outage lasts another lease, the first grant is "late", and the worker
abandoned the session, on which the leader had just funded its whole share of the budget.

| Option | Result |
| --- | --- |
| Accept the late grant | Unsafe (`ACCEPT_LATE_FIRST_GRANT`) |
| Replace an ungranted session every few seconds | Not built: the same loss whenever the replacement follows the commit of the opening |
| Ignore it, count the session's age from its heartbeat, and accept any next grant | Unsafe (`ACCEPT_EARLIER_HEARTBEAT`) |
| The same, but only the grant of a later heartbeat: chosen | No error in 25.9 million states. It costs one heartbeat interval |

## A promotion that never ended

Two replication tests timed out on a busy machine while a learner waited for its promotion. Looping one of them with logging failed 3 times in 60.
The leader's first change of the membership timed out, and SOFAJRaft refused every later one as concurrent.

SOFAJRaft 1.4.1 starts the new voter's replicator, and then registers a wait for it to catch up. Only a response to entries or to a probe ends that wait.
A learner has already caught up, so its only response is to the first probe, which can arrive before the registration. On an idle log the wait
then renews itself forever. The cluster would have kept two voters until its next entry.

| Option | Assessment |
| --- | --- |
| Append an empty entry after a timeout | Not built. Older releases would have to accept that entry during an upgrade |
| Stop the replicator, which fails the change | Not built. It is safe only before the joint configuration, and that stage is private too |
| Repeat the notification at each poll (chosen) | SOFAJRaft's own test of the margin still decides. It needs two more private members |

The test starts the voter's replicator in advance, which makes the race certain. It times out without the fix.
