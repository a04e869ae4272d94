# Whose fault is a failed build?

## Problem

Two failures with assumptions that held failed a change. In an outage, on a mainline that broke without a push, or on one
worker that lacks a tool, valid changes meet that rule within seconds. The `incidents` profile lost 157 of them.

## The rule

A passing build of the mainline *after* the failures proves little, because the incident may have ended in between. The rule
that needs no guess about time is fail, pass, fail in funding order: no single interval covers both failures and spares the
check. It became the general rule. Its cost on a busy queue was the surprise.

Simulated p99 in minutes, with the planner of 0.2.0 and the seeds of the Python generator:

| Rule | `peak`, seed 2 | `peak`, mean of seeds 1-4 | Deferred failures, mean wait |
| --- | --- | --- | --- |
| None (wrong verdicts) | 48.5 | 52.3 | |
| Always fail, pass, fail | 481 | 518 | 52%, 16 min |
| The same, counting early probes as the first failure | 374 | 414 | 52%, 15 min |
| Only a passing check, funded at the first failure | 55.1 | | 62%, 8 min |
| The same, counting early probes | 52.9 | | 59%, 8 min |
| Checks funded in advance; the third build only if no neighbouring build passed | 49.6 | 55.5 | 9%, 4 min |
| The same, counting early probes (chosen) | 49.1 | 52.4 | 7%, 4 min |

I had expected the confirming builds to hide behind the rebuilds that dependents need anyway. They do not: on a busy target
each defect becomes provable only when the previous one is final, so the waits add up, and the queue collapses.

Checks in advance take 1% of the budget in the simulator, where every check lasts 1,110 s. A real check of many targets may
take longer. It is cancelled after two average builds, and then the fourth or fifth row applies.

When the planner began to put dependencies into probes, few probes counted as early failures any more, and `intermittent`
went from 55 to 76 on seed 1. Counting any failure whose included dependencies on that target have landed gave 53. That
profile remains unstable: seeds 2 and 3 gave 55 and 141, against 71 and 72 without attribution.

Considered and not built:

| Option | Why not |
| --- | --- |
| Take any passed build of the target as the check | The build may include a pending fix of the mainline |
| Check only once two changes fail on a target | It rejects the first change of every incident |
| Move a deferred change to the tail | It needs a new matching failure behind its former dependents, which about doubles its time to fail |
| Hold every change in an outage | It discards the order and the running builds, and waits 1,110 s for a pass |

## Quiet queues

The rule above was measured on busy queues only. The docs' example, 200 changes an hour with builds of 5 to 10 minutes, went from
a p99 of 9.9 to 55.8 minutes. Its checks last 1,110 s, so every check in advance was cancelled at twice the mean build, while a
failure was waiting for it. These are means of four seeds of `peak` at lower rates, and one seed of that example:

| Rule | Example, p99 | 60 an hour: p99, `fail_p95_min`, build minutes | 150 an hour | 300 an hour, p99 |
| --- | --- | --- | --- | --- |
| Release 0.2 | 9.9 | 24.9, 29.5, 41 | 25.2, 27.0, 52 | 28.5 |
| Checks in advance only on a busy queue | 55.8 | 25.5, 46.9, 45 | 25.8, 30.1, 60 | 27.6 |
| A check that a failure awaits is not cancelled | 23.3 | 25.5, 46.9, 45 | 25.8, 30.1, 60 | 27.6 |
| The same, and one check in advance per 32 free slots (chosen) | 17.7 | 24.9, 28.5, 59 | 25.3, 26.0, 66 | 27.7 |
| The same, per 8 free slots | 17.2 | 24.9, 29.9, 71 | 25.0, 26.1, 79 | 28.0 |

The example's remaining loss is the length of one simulated check, for which every rejection now waits.

## What the tests and runs found

- A retry funded shortly *before* a batched check first counted as the third build. A seeded test with random faults ended an
  outage inside that tolerance and failed a valid change. The tolerance is gone.
- On a busy queue, both failures could come from one worker that then recovered and passed the check. They now need two workers.
- The quarantine read the builds of a final change, which a snapshot lacks, so a restored replica diverged.
- The timer for the end of an outage was set before the check that it times was funded. An idle queue resumed 7 minutes late.
- On a cluster, 5 failing workers of 100 produced 12 failures in a row and one failed check, which then counted as an outage
  and lifted their quarantines again and again. An outage now needs a second failed check.
- A fixed threshold of 5 points quarantined healthy workers where builds often fail, and so did builds that a shutdown aborted. The
  threshold now follows the mean score of workers at their passes, up to 15, and a shutdown counts nothing.

## Intermittent defects

A fixed rule, such as two passes after any failure, would also delay every change that flaked, and flakes cause half of the
slowest landings. So the planner sets the number of passes with `RequirePasses`, and the state machine only enforces it.

## Details that the manual omits (release 0.4)

A worker is quarantined when it collects 5 points with no passed build in between. A failure counts 1 point and an infrastructure
error 2, unless one defective change could explain it and an earlier one. A failure counts 2 more, once, if the build then passes on
another worker. Where builds often fail on healthy workers too, the threshold rises to at most 15 points. A worker's shutdown counts nothing.

The worker's recent failures then no longer count against any change, and it gets only checks, at least one a minute. The quarantine
ends when a check passes or the worker restarts. Failures that no other worker has contradicted quarantine at most a third of the
workers, and never the last one. A worker that runs only one build is never quarantined.

An outage is a period in which far more of the builds that *started* failed than usual, on unrelated changes. mergeq also finds one
that ended before its first build failed, as with timeouts, and one that fails only some builds. It takes 5 to 12 such failures
that name no target, or more if those are common. Failures that name targets also need a failed check, and so do all failures if your
builds never name a target.

The queue keeps its order and its passes. It discards the outage's failures, with the event `failures_discarded`. If the outage spared
no build, it also restarts the builds from that period that still run.

`mergeq status` shows the outage until a later build passes, if it has hit most workers or two checks. If every build fails within a
quarter of the usual duration, only checks start. Builds resume as soon as a check has run twice as long as the failed ones.

After two average build durations, changes are built again, because one of them may be the fix. Those that fail are held, as on a
broken mainline. A queue with few changes treats every outage that way.
