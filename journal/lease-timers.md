# Lease timers across elections

## Problem
Renewals are not logged, so every new leader restarted every lease timer. In [the second audit](audit.md#second-audit) a dead
worker's slot was held for 355 s. With an election every minute it would never return.

## Options
Only the last was built.

| Option | Why not |
| --- | --- |
| Log the renewals | Constant writes on an idle cluster, and every grant waits for a disk |
| Count from the suspicion's stamp on the queue's clock | That clock jumps forward with the wall clocks at an election. P3 must not depend on them |
| A new command that revokes the session for good | Earlier releases stop at an unknown command, and a worker that returns after 11 s would lose its session |
| Count from the committed suspicion, with no other change | The leader renewed a suspected session first and proposed the end of the suspicion afterwards. An election can discard that entry and leave the grant. Spin finds this: `RENEW_WHILE_SUSPECTED` |
| **Renew only after the end of the suspicion commits, and count from the suspicion** (07593c1) | Chosen |

## Why P3 holds
A renewal follows a read index, so the leader sees every suspicion that committed before the heartbeat was sent. While a suspicion
stands, every granted heartbeat was therefore sent before it committed, and so before any replica applied it. The worker counts
from the sending. Each replica counts the lease and the margin from when it applied the entry, on its own monotonic clock. A
replica that applies it late, replays it or loads a snapshot only starts later. The assumption on clock drift is unchanged.

Unlike the leader's ticks, this timer also runs without a quorum. No result is lost by that: a suspected session's builds are
already cancelling.

## Rolling upgrades
A leader of de8b791 still renews first, and Spin finds the violation if a timer survives its term
(`KEEP_TIMER_AFTER_EARLIER_RELEASE`). New leaders set a flag on each entry, which old replicas ignore, and the timers restart at
and after an entry without it. That alone would miss an old leader that granted a lease and committed no command. Such a term
still has Raft's own first entry, so it shows as a gap in the indexes, which also restarts the timers. A leader uses them only
after it has applied an entry of its own, because only that index reveals the gap.

The model assumes this detection. `SuspicionTimersTest` checks it, and `RestartTest` checks the gaps on SOFAJRaft. The simulation
runs no old leader.

## Results
| Check | Result |
| --- | --- |
| A silent worker and four elections 15 s apart, in virtual time | The slot returns after 74 to 76 s. The old rule gives 65 s after the last election: 125 s |
| `models/lease.pml`, with leaders of both releases | No error in 31.6 and 20.4 million states. All 10 planted bugs are found. The check takes 8 minutes |
| `tools/simulate-faults --count 5000` | Passes. A timer that counts from an earlier suspicion is caught at seed 6 |
| `fault-test random --seconds 180 --speedup 60 --timing-divisor 4` at 8cff56d | Passes 51 faults of 17 kinds, on 6 busy cores |

The planted bug `lease-from-grant-receipt` then survived its 2,000 seeds. At de8b791 the first seed that caught it was 1,951, so
any change of the interleavings could hide it. A scenario with 25 paused workers now exposes it under the same invariant.

## What is still unbounded
- Suspicion needs one leader that lasts for `suspicion_timeout`.
- A restart loses a replica's timers, so expiry needs a leader whose process has followed the log for 65 s.
- A leader that fails between Raft's first entry and its own cannot be told from an old one, and restarts the timers.
