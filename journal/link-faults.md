# One faulty link, and then a death

## Problem
Two cases stopped three coordinators although two healthy ones were connected. The leader demoted a follower that only it could not
reach, and then died. Or a follower restarted without its link to the other follower, waited for it, and that one died. The first eight
cases of `LinkFaultTest` all failed on the code before this change.

## What was built, and what each part fixes
| Part | Without it | Found by |
| --- | --- | --- |
| Polls are relayed. Only a member that answers on no route is demoted, and only while a quorum answers | Both cases above | The report |
| A node below its bound copies from any peer that it reaches, in an incomplete round too | A follower restarts without its link to the leader and never catches up, so it cannot vote when the leader dies | Reading |
| A leader without the link to a voter transfers the leadership after 2 s | That voter serves no client, and needs a snapshot when the leader dies | Reading |
| Raft's requests are relayed between two voters that have no other quorum | A demoted member returns and reaches both voters, whose link has failed meanwhile. Plain Raft would serve | `link_fault.pml`, in its first run |
| Raft's requests are relayed to a learner | See below | Real processes |

A relay keeps no state and the two ends check the incarnations, so a relayed call is only a slow call, and the safety proof is unchanged.

| Other option | Why not |
| --- | --- |
| Ask the followers whether they reach the peer | Fixes only the first case. Relayed polls answer the same question |
| Promote a learner without reaching it | Safe in the model, but SOFAJRaft first waits for a new voter to catch up |
| Always relay Raft's requests | Not built. A voter would report ready while it cannot forward a request to the leader |
| A longer demotion timeout | Not built. A starting node needs both peers anyway, so it would save only the time from the bound to the promotion |

## The wrong guess: a transfer promotes the learner
I first left a learner without a link to the leader to the transfer, and the in-process test passed. Under load, a restart took 7 to 8 s,
so the node was demoted. The successor then needs the old leader's vote, and can be a few entries behind. On five virtual machines, the old
leader won the next term instead, and died before the second attempt: the survivors served only after it returned, 16 and 20 s later. Now
the leader reaches a learner through a relay, and transfers only for a voter, whose vote the successor gets.

The first run of `link-faults` stopped in its twelfth trial for a related reason: the leader died 1.2 s after the demoted node had its
bound. No design that demotes can survive a death before the promotion, so the trial now also waits until the node is a voter. The restart
simulation showed a second such interval at seed 41: the bound can name an entry that only the leader holds so far.

## On separate machines
One run, before the relay to learners: three coordinators with 2 cores each, `fault-tests/run load`, and a power loss 10 to 12 s after the
link failed. All 6,718 acknowledged submissions existed afterwards. The run ended before the queue drained, so `mergeq verify` did not run.

| Trials | Seconds until both survivors acknowledged a submission |
| --- | --- |
| Six links without a restart, three of them in one direction | 0.2 to 0.3 |
| The leader dies 2 s after its link failed | 2.1 |
| One end restarts on an empty disk | 1.9 and 3.2 |
| One end restarts on its own disk | 1.0; 9.2, where the other survivor took 0.8; 20.2, the failure above |

The node that took 9.2 s had been promoted 0.9 s before the death. It was probably still replaying its log.

## The learner that never caught up
`ReplicatorWatchdog` had never been seen to cure the audit's stall. Stopping the leader's replicator during a download gives the state that
the audit saw: the download fails and nothing more is sent. With the watchdog the learner catches up, and without it not within 60 s. The
cause remains unknown: eight patterns of pauses and resets during a download stalled nothing even without the watchdog.

## The final rules on real processes
One run of `fault-tests/run link-faults` on four shared cores passed all 25 trials and the checks of `mergeq verify`. In the 20 trials
whose survivors stayed connected, both acknowledged a submission within 15 to 766 ms, mostly because the leadership had already moved. The
other five needed an election, and took 1.6 to 1.7 s.

## The final rules on separate machines
Two clusters of three virtual machines ran eight trials each. In twelve, an end of the link lost its power 20 s after the link failed, and the survivors served within 0.6 s, which is the
probe's resolution. In the other four, the third node led and died, the link was repaired, and an election took up to 2.5 s. All 14,076 submissions of the probe existed afterwards. The machines
were released before the last few changes were final, so `mergeq verify` did not run. A third cluster lost a machine before the run and is not counted. No trial restarted the former leader.

## Details that the manual omits (release 0.4)

A coordinator forwards calls between two peers whose link has failed, so one faulty link demotes nobody and blocks no restart.

| The link is missing between | What happens |
| --- | --- |
| Any two coordinators | Their polls go through the other peers |
| The leader and a voter | After 2 s, the leader transfers the leadership to a voter that has every link |
| The leader and a learner | The log goes through a peer, until the learner is promoted |
| The only two voters | Votes and the log go through the learner, until it is promoted |

If either end of the link then dies, the other two coordinators serve. Release 0.3 forwards nothing.

## Exact rules and limits in release 0.6

### Faulty links

When the link between two coordinators fails, a third forwards their calls, so nobody is demoted and no restart is blocked. If the leader is at one end, it transfers
the leadership after 2 s to a voter that has every link. If either end then dies, the other two coordinators continue.

A leader that no majority can call transfers the leadership too. A coordinator that has served no read for 5 s is not ready.
