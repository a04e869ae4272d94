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

## Exact rules and limits in release 0.6

### When a change fails

A *check* builds some targets on the mainline alone. A change fails as `build_failed` after these three results:

1. A build of the change fails, and no dependency explains that.
2. A check of the failed targets passes after that.
3. A build of the change fails again, on a worker that is known to pass builds. If no such worker is active, another check comes first.
   A CI job that has passed no build may be on a broken machine, so its failure counts only if the same job then passes the check too.

On a busy queue, passes of other builds around the first failure show that the workers were healthy. The second failure may then start before the check, or be that of a dependent.
A change collects these results while it waits for its dependencies. The event `failure_confirmed` names them.

If the builds report tests, the two failures must have one in common. A failure whose dependencies turned out differently then counts too, if its message is the same.
A test that is or may be flaky needs more failures.

Checks count against the budget and take the next free slot, except that a repeated check leaves the last slot to a waiting change. Some run in advance, so that a verdict seldom waits for one.
A check that exceeds the build timeout is split into smaller ones. If a change's own build times out, a check of all its targets does too, and only the parts pass, the mainline may have slowed down. The change is then held and retried for 24 hours,
provided that such a build has fit into the timeout before, or the leader has run for less than a day since a restart. Otherwise the build counts as too large after three timeouts, and at least 2 minutes, and the change fails with that explanation.

If the failed build's changes add dependencies, step 2 checks those too, and the change is held while one of them is broken. A check that has only new targets also builds
one target of the mainline, so that it fails in an outage. It chooses among four, and avoids those that fail.

A change may need an earlier one without saying so. If it fails while an earlier change on the same target is held or behind it, it is held as `prerequisite_held`
and built again behind that change. It fails without waiting for a repair of the mainline if it also fails with each combination of the held changes. mergeq tries that for up to two of them,
or up to 32 if the change does not merge. A change that the remote rejects waits for no repair.
A dependency's merge conflict does not count against it.

If a single target breaks and recovers between two checks, that looks like a flaky test, and a valid change can fail for it. It can also fail if two of its builds run in two short outages of one platform.

### Infrastructure errors

Exit with status 75 (`EX_TEMPFAIL`) when the build could not run for a reason outside the change:

The build is `lost` instead of `failed`, and runs again, on another worker if one is free. A change fails as `builds_lost` only if
8 builds in a row are lost, 3 of them after a check has passed. It must have been tried on several workers: all active ones, or 8. With only one, that suffices. Builds that run at the same time count once, and
a worker's shutdown does not count. A change that has lost 8 builds in at least 5 incidents waits for its dependencies, one of which may be the cause, and its dependents wait for it.

### A failing worker

A worker is quarantined after up to five failures in a row that no single defective change explains. It takes fewer if the same builds pass elsewhere, and up to 15 where builds often
fail on healthy workers too, or where the same changes do.

Its recent failures then no longer count against any change, and it runs only checks. The quarantine ends when a check passes or the worker restarts.
Unless other workers pass the same builds, at most a third of the workers are quarantined, and never the last one.
With several queues, a quarantine applies to the queue whose builds failed. It applies to all queues while queues of two repositories quarantine that worker.

### An outage

In an outage, far more builds fail than usual, on unrelated changes. mergeq detects one after about 5 to 12 such failures, even if it spares some builds or has already ended.
It discards those failures and builds the changes again, but only twice for one change if every build fails and no check does. The queue keeps its order and its passed builds.

If builds of five unrelated changes that started at different times fail within 2 s, with no pass among them, as when a CI loses its runners, those failures are discarded without an outage.
This ends for a change once eight of its failures have been discarded.

While every build fails quickly, only checks start, and builds resume once a check gets further. After two average build durations, changes are built anyway, because one of them may be
the fix. Those that fail are held, as on a broken mainline.

### A broken mainline

The mainline can break through a direct push, or without one, as when a certificate expires. A new
cluster assumes that it is healthy.

| Health | Meaning |
| --- | --- |
| `healthy` | A check has passed since the latest direct push |
| `unverified` | That check has not passed yet. Changes land and fail as usual |
| `broken` | More checks failed in a row than the target's flakes explain: three on a reliable target, seven on one without a history, ten on one that fails 30% of its builds. They run concurrently. On a reliable target, one check and the builds of three changes suffice. The timeout of a larger check counts only if one of its targets then times out alone. The timeout of `*` concerns only the changes that affect `*`, and ends once none is left and another check passes |

If a push broke the mainline, the earlier changes on the broken targets are held at once, unless they are urgent. Any other change may be the fix, so it is
built. It is held only if it fails on those targets on two workers, or twice on the only one, or keeps losing its builds. With 100 or more pending changes, such holds begin only after three average build durations, unless a push broke the mainline.

A *held* change is still `pending`, with a `hold_reason`. It gets no builds, blocks only the changes stacked on it or that cannot pass without it, and can be
cancelled or superseded. Checks continue on one worker after another, at most a minute after each failed one. When one passes, the changes that are held for its targets return to their
order of acceptance. Until then, a later change that shares a target with a held one lands only once a failed check shows that it is the fix, or that the fault spares it. An urgent change does not wait for that check.

A held change may still be the fix, so mergeq releases it for another attempt after two average build durations, and at least 30 s. That delay grows fourfold with each attempt, up to an hour.
At most four changes are retried at once, and a retry waits up to an hour longer while another possible fix is in the queue.
A branch that is part of a pending change is held until that change is final. It has no `hold_reason`; `mergeq explain` names that change.
While that change is held too, the branch is retried if it may be the fix or a prerequisite. If it lands, that change later lands the rest. A change that is held as `rewrite_conflict` after a force-push fails as `merge_conflict` after 24 hours.
