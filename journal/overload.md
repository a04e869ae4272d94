# Shedding submissions, and the state thread's cost

## Problem
At 1,200 submissions a second the queue stayed at its limit of 20,000 and samples showed no running build. Three coordinators on five
cores reproduced that at 400 a second: 13,888 changes pending and 2 builds running. On 16 cores, release 0.2 started about 16,000 builds in 20 s,
which is twice the budget, although builds last 2 to 4 s at that speedup. That suggests two very slow rounds; they were not timed.
A longer queue gives each build more dependencies to plan, validate and send, so every accepted change makes the overload worse.

## Options for shedding
| Option | Outcome |
| --- | --- |
| A lower `max_pending_changes` | Not built. The sustainable length depends on the machine and on the targets |
| Refuse while slots are free | Not built. Slots are also free during an outage, or when the planner has no useful build |
| The leader refuses batches of submissions | Not built. It would refuse the retry of an accepted id, and a branch only after its analysis and push |
| `overloaded` instead of `queue_full` | Not built. Clients retry it after 100 ms instead of 5 s, which adds load |
| Refuse new ids while planning is over 1 s behind | Built. Not enough: the queue still reached 12,975, 19,272 and 17,024, probably because it refilled between slow rounds |
| The same, and growth of at most 100 changes a second afterwards (chosen) | The queue ended at 19,962, 13,241 and 14,398, on 24 cores instead of 16. Events a second rose by 9 to 38% over release 0.2, but one run still ended with 5 builds running |

On five cores at 400 a second, one run each, the chosen option started 9,513 builds in 25 s instead of 41, and ended with 8,401 pending instead of 19,987. Its refusals took
3 s at p50 instead of 42 ms, including the wait for a thread of the generator, and a result took 9.6 s to land instead of 0.3.

At 1,200 a second, neither option is enough. A likely cause: the queue is far beyond the budget before any round takes 1 s, and the limit then starts from that length.
Lowering the limit by a factor at each slow round is the next option. It was not tried.

The delay is the greatest of the planner's lag, the time from a round's start until its commands are applied, and the duration of the call that asks the
leader for these. No queue with fewer than 1,000 changes, or fewer than the budget, is limited. The cost: after one slow round, a client that submits
thousands of changes at once gets only 100 a second until the limit has grown.

## The state thread
The roofline of an acknowledgement is 0.4 ms, and at 100 submissions a second the state thread is under 20% busy. So the p99 comes from long tasks and from
waiting for a core. Flight recordings on five cores gave these shares of the state thread. The changes were timed only together.

| Work | Share of samples | Change |
| --- | --- | --- |
| Repeated starts | 32% in overload | A heartbeat that arrived before a build was funded no longer counts as that build's absence |
| The UTF-8 length of every dependency's payload | 7% in overload | An upper bound first |
| Encoding commands | 9% | Once on each coordinator instead of up to three times. Submissions, rounds and forwarded commands are encoded on other threads |
| The state digest | 8%, in one task every 30 s on all coordinators at once | The state thread lists immutable values, and the readers' thread hashes them |
| Sorting all pending changes to count them, once one is held | 2% in overload | A count |
| `fundBuild` | 12%, and 23% in overload | Loops instead of streams, and a test of the bitmap before paths are compared |

Against release 0.2, in three alternating pairs, the acknowledgement p99 is now 37, 29 and 25 ms against 29, 20 and 20, and the leader takes 12 to 30% more CPU time.
The planner's thread is 16 to 17% busy against 10 to 11%.

Hashing the readers' copy would take the digest off the state thread entirely. It was not built, because the digest must cover the state that decides.
The leader could also skip decoding its own entries (7%), but then it would apply other objects than its followers.

Each command is still applied three times. The readers' copy took 2 to 5% of the Java samples and 1% of the coordinators' CPU time.
The optimizing compilers took about 40% of that time 45 s after the start, and the collector 6%. A short run on few cores therefore measures mostly the amount of code to compile.

## The slow verdicts
The verdicts of 5 to 9 ms in `failure-commands` were pauses of G1, which a coordinator does not use. One run each, with 10,000 pending:

| Collector | p50 (ms) | Slowest verdict (ms) |
| --- | --- | --- |
| G1, with pauses of 2.6 to 4.1 ms after the set-up | 1.0 | 5.7 |
| None (Epsilon) | 0.4 | 0.9 |
| Shenandoah, which the benchmark now uses | 0.6 | 1.2 |

## The one-target refund
This is not fixed. In the event log of one trial, the planner preempted 91 builds 16 ms after the failure and 18 more in its next round. It funded 90 after 58 ms and the last 18
after 115 ms, although all slots were free after 93 ms. Release 0.2 refunds about 150 slots, and this version about 100. Solving failure groups
takes 29% of the planner's samples in that benchmark, and the state machine 21%.

Two runs of that benchmark once exceeded a limit of 90 s. A trial takes 2 to 4 s, and a complete run took 99 s on six idle cores, with no stall between
its 30 trials. That explains the timeouts without a defect, although the logs of those two runs were not examined.

## Halving the limit
The limit restarted from half of the length that delayed the planner. `cluster-load --rate 1200 --warmup 35 --duration 15` ran alternately with release 0.2 on 16 cores,
with seeds 231 to 233. It was not compared with the current rule in the same run.

| | Halved limit | Release 0.2 |
| --- | --- | --- |
| Pending at the end | 7,971, 8,062, 8,242 | 20,018, 20,006, 20,140 |
| Builds running at the end | 640, 729, 79 | 365, 0, 6 |
| Builds started | 8,026, 15,878, 8,010 | 16,008, 7,989, 8,158 |
| Events a second | 1,769, 1,842, 1,459 | 2,598, 2,102, 2,064 |
| Refusal p50 (ms) | 1,246, 2,122, 2,639 | 107, 16, 17 |

The queue stays at the budget, and the slots are still mostly empty. So the guess that the queue's length causes the bursts was wrong, and the rule was not adopted.
In a profile at 600 a second on six cores, the coordinators spent 32% of their CPU time in the compilers, 19% in HTTP threads, 13% in the collector, 7% in the planner and 5% on the state thread.
Each refusal still takes a linearizable read. Refusing before that read was not built, because a stale coordinator would refuse the retry of an accepted id.

## Less inlining
At 100 submissions a second on six cores, the compilers took 57% of the coordinators' CPU time after 35 s, the state thread 6% and the readers' copy 1.3%. Removing a copy of the
queue can therefore gain little. These runs, side by side on 8 cores each, add `-XX:MaxInlineLevel=6 -XX:FreqInlineSize=100 -XX:InlineSmallCode=1000`:

| | Default | Less inlining |
| --- | --- | --- |
| Acknowledgement p99 (ms) | 78, 126, 107 | 64, 87, 96 |
| The same in release 0.2 | 37, 36, 34 | 29, 31, 34 |
| The leader's cores | 2.4, 2.2, 2.5 | 1.9, 1.8, 1.7 |

The flags do not close the gap, and their cost in a fully compiled process was not measured. The launcher does not set them.

## Commands in a running cluster
The metric `command_seconds` shows what `failure-commands` missed: 8% of the `FailChange` commands without a cascade take over 2 ms. That benchmark's failed builds include no
dependency. In the overload profile, over half of the command's samples are in `FailureConfirmation.isIsolatedFailure`, which searches the failed builds that include a change. This is not fixed.

## Details that the manual omits (release 0.4)

The queue also answers `queue_full` while its planner is over 1 s behind, if more than 1,000 changes are pending and there is one for every slot.
Afterwards its length may grow by at most 100 changes a second.
A full queue still acknowledges the retry of an accepted id. Concurrent submissions can exceed
the limits on pending changes by their own number and size.
