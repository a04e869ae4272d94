# Attribution as the leader's proposals

## Problem

Release 0.3 kept its heuristics about checks, quarantines and outages in the state machine. Tuning one needed a rules version, and
they had four faults:

- A restarted replica could fail a change that the others landed.
- An outage whose builds fail late was never declared: p99 on `late-outage` was 429 minutes.
- With 8,400 pending changes, a finished check took 20 ms, a funded one 8 ms and `FailChange` up to 41 ms.
- Two mechanisms followed a broken mainline, and a failure that named a pushed and another target fell between them.

## The divergence

A landing evaluated every head that `OmissionIndex` listed. A running replica prunes that index, and a restore refills it.

| Option | Result |
| --- | --- |
| Store the index in snapshots | Not built. Old snapshots lack it, and every later change to the index would be a rule |
| Evaluate every dependent | Not built. It makes a landing linear in the queue |
| Let the index supply candidates, and the builds decide | Chosen, for every rules version. The golden logs of versions 1 and 2 are unchanged |

A cluster that mixes 0.3 and 0.4 can still differ in this rare case, as two 0.3 replicas could. I read the other derived state
for the same fault. `orderStale` looked like one, but the barrier of moves only grows, so a repeated pass moves nothing. The new seeded
test found one that I had missed: a final change kept its deferred failure, except after a restore. That changed snapshots, but no result.
My first generator did not expose the planted bug in 300 seeds. It needs a head with eight conclusive builds, a probe, two landings, and
evidence that disappears between them, so `RandomScenario` builds such heads on purpose.

## What stays in the state machine

It records checks, passes and direct pushes, and `FailureConfirmation` is still the rule. Everything else is a validated command.

- Failed builds become a verdict only by a proposal. With automatic verdicts, the result of an outage's build could fail a deferred
  change in the transition before the leader could discard it.
- A passed check does not clear a fault by itself. The leader discards the fault's failures first, so a failover between the two loses nothing.
- A failure after a direct push is no longer held. The push has invalidated the older builds, so the usual later check already includes it.
- The monitors repeat each command until the queue shows its effect, so nothing needs to know whether a command was dropped.

## Outages

The old rule counted failures since the last pass in order of *completion*. While an outage's builds fail late, older builds keep
passing, so the count never grew. `OutageScan` is a cumulative sum test in order of *funding*. These were rejected by argument:

| Option | Why not |
| --- | --- |
| Wait for two failed checks | They fail about 450 s after the first builds, and a short outage may contain none |
| Count failures with disjoint targets | One compile error in a library fails many targets. It also quarantined healthy workers in a test. Failures must share no suspect change |
| Treat running builds as unknown | Among the newest builds only failures have finished, so a normal queue would look like an outage |
| Restart every running build up to the latest failure | A defect's failure after the end would restart good builds again and again. Only a check, a rare symptom or a later pass moves that bound |
| Pause funding in every outage | The end shows only after twice a failure's duration, which for late failures is longer than the outage |

Simulated p99 in minutes, as a geometric mean over paired seeds from 101, with the planner of 0.3 on both sides. No constant of the
scan was tuned on these runs.

| Profile | Seeds | 0.3 | Proposals | Standard error | False rejections |
| --- | --- | --- | --- | --- | --- |
| `late-outage` | 12 | 429 | 71.3 | 6% | 0.004% |
| `incidents` | 12 | 71.5 | 74.1 | 2.5% | 0.005% |
| `mixed` | 12 | 67.6 | 65.2 | 3.7% | 0.017% |
| `peak` | 12 | 53.2 | 53.9 | 1.3% | 0.008% |
| `peak` for two hours, seeds 1 to 30 | 30 | 51.9 | 51.9 | | |

Twelve seeds cannot show whether `incidents` lost 3%. If it did, the likely cause is that a change is now held only after a failure
without a suspect dependency. Without that condition, the fix of a broken mainline was held for its dependency's defect, and never released.

These are single runs of `layered` on 100 workers, with faults added to a copy of the simulator. None had more than 2 false rejections in 6,110.

| Fault | p99 |
| --- | --- |
| Five workers fail every build after 20 s | 56 |
| For 20 minutes, half of the builds fail, naming no target | 61 |
| The same, naming a target | 71 |
| For 20 minutes, all builds fail late, naming a target | 76 |
| For 10 minutes, builds hang until a timeout of 40 minutes | 78 |
| `late-outage` in a repository that never names targets | 91 |

## Checks in advance

One saves time only if a change that it covers fails. It now waits until it covers enough changes for the recent failure rate.
These are three seeds of `peak` at 60 changes an hour:

| Expected failures for one check | No defects or flakes: build minutes per change | With them: build minutes | With them: `fail_p95_min` |
| --- | --- | --- | --- |
| 0, as in 0.3 | 55.5 | 57.8 | 27.4 |
| 0.03 (chosen) | 42.5 | 58.6 | 27.1 |
| 0.15 | 40.0 | 49.9 | 46.5 |

At 0.15 few checks start between a first build and its hedge, so a verdict waits for one more build. Land latency is the same in all rows.

## The state thread

`benchmarks/run failure-commands` has 10,000 changes on one target, 1,200 of them with a failed build. These are times at p50 and p99,
in ms, on shared cores:

| Command | Time |
| --- | --- |
| Fund a check | 0.006, 0.05 |
| Finish a check | 0.003, 0.07 |
| Fail a change, first version (three runs) | 2.2 to 2.8, 5.2 to 6.4 |
| The same, with both changes below (three runs) | 0.4 to 0.5, 0.9 to 1.7 |

One change reads a head's own failures before those of its dependents. The other replaces the streams in the refutation of each
dependent with loops. Neither alone showed a gain above the noise. A failure still reads one field of every dependent: with 10 built
changes it takes 0.17 ms. The slowest of 500 verdicts took 5 to 9 ms, and I did not find out why.

## A test that was wrong

`boundsP99OnTwoHours` required one seed of `peak` to stay below 58 minutes, and 0.3 exceeds that on 5 of 30 seeds. It now bounds the
mean of eight.
