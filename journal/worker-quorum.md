# Verdicts on workers with one slot

## Problem

A repeated failure counted only on a worker that had passed a build which was funded after the first failure. A worker with one slot, the default, cannot show that pass
beside the failure, so each verdict waited for a further build, and all dependents waited with it. The event logs of `peak` showed two causes:

- Changes had up to eight matching failures and no verdict. The check that was to prove a worker found its slot taken, or the pass came a build later.
- On a full farm, the slot that a failure had just released was often the only free one, and the retry took it. A failure on the same worker is no evidence.

## Decision

**A quorum of workers.** `WorkerQuorum` accepts matching failures on at least three workers in place of the later pass. The other evidence stays as it was.

- At least two are the change's own builds. The failures of one dependent count once. The change has no pass on the failed target.
- Each worker is *healthy*: this leader has seen it pass, and it has since failed at most two builds. A third failure, or a lost build, withdraws its failures.
  So a worker that fails quickly, and therefore takes most builds, is soon in no quorum.
- Each failure has a rate, an upper bound on the probability that its worker would fail a valid change. The product of the rates must be at most 0.001.
- `WorkerHistory` measures the rate as the share of failures among the results of healthy workers in the last build duration. It omits builds with a change that has already failed, subtracts
  the long-term share of real defects, and adds about two standard deviations. A failure keeps the highest rate of the build duration that follows it, because the first failures of a breakage precede the rise.
  On `peak` it is about 0.06, so three workers suffice. Without the subtraction it rose from 0.11 to 0.20 when a tenth of the farm broke.
- It needs 32 healthy workers. Required jobs and CI jobs keep the old rule.

`FailureForecast` asks for the missing members at once. `RepetitionChecks` remains for the farms in which no quorum is expected.

**Independent draws.** The product is valid only if a change's builds fall on workers at random. The default queue took free workers in the order of their names, so three hedges could share one broken rack.
From rules version 6, a cluster of at least 32 sessions uses the hashed order that the other queues already have. Under older rules there is no quorum.

**Another worker for the retry.** `ValueAllocator` gives the slot of a failed build to another change, and the retry takes the next one.

## Options

These are geometric means of `peak` with `worker_slots=1` on the tuning seeds 1 to 10. The standard error of a difference is about 2% at p99.

| Variant | p50 | p95 | p99 | False rejections in 72,393 changes |
| --- | --- | --- | --- | --- |
| Before | 42.9 | 61.2 | 73.6 | 1 |
| Every worker is trusted, as a bound | 37.9 | 48.9 | 53.7 | 4 |
| Hold the suspect when only the worker's pass is missing | 43.3 | 60.5 | 68.3 | 1 |
| Any three workers, with no test of health or rate (unsafe) | 38.9 | 49.6 | 53.7 | 3 |
| Any four workers (unsafe) | 40.7 | 53.3 | 58.7 | 3 |
| A quorum of own failures, with defects in the rate | 41.4 | 55.1 | 61.5 | 2 |
| And without the defects' share | 40.1 | 52.7 | 57.6 | 2 |
| And with dependents' failures | 39.6 | 51.7 | 57.5 | 2 |
| **And with another worker for the retry** | 39.3 | 50.8 | 55.4 | 2 |
| The same without dependents' failures | 39.5 | 51.4 | 56.7 | 3 |

The hold needs no new trust, but it doubled the time to a failure's verdict, because the suspect is built again at the end of the queue.
A product of 0.01 with four tolerated failures gained only 1%, which is how the retry on the same worker was found.

## When workers break

[`worker-quorum-broken-farm.patch`](worker-quorum-broken-farm.patch) makes simulated workers fail every build in minutes 100 to 160 of three hours of `peak`, and name its first target.
These are seeds 1 to 10, with 36,058 changes. Each cell has p99, and the number of false rejections.

| Broken workers | Before | With the quorum | And three failures in a surge |
| --- | --- | --- | --- |
| A tenth | 96.0, 4 | 67.8, 5 | 66.9, 2 |
| A fifth, naming no target | 96.2, 5 | 81.2, 6 | 80.2, 2 |
| A half | 134.2, 1 | 120.5, 4 | 122.4, 4 |

With the quorum, two rejections of each row were double flakes before the breakage. An early variant took 87.6 against 150.5 when a tenth failed after 5% of a build, and neither had a false rejection (five seeds).

Of the 15 rejections of the middle column, 11 rested on two failures, and so on the *old* rule, and each of the others had a failure on a sound worker. A failure on a broken worker was repeated by a flake,
by a dependent's own failure, or on a worker that was repaired and then passed. None had three broken workers.
So during a *surge*, when the failed samples exceed their long-term mean by 2.5 standard deviations, a later pass counts only with three failures of the change. That costs nothing on `peak` (-0.2%, standard error 0.3).
It is off while the queue forms groups. The samples are then mostly suspects, and a variant with four failures and without that exception took 247 against 116 on 400 slots.

`PartlyBrokenFarmTest` breaks a tenth and a half of 200 workers. `WorkerQuorumTest` has the rules.

## What failed afterwards

| Variant | Result |
| --- | --- |
| Fund the quorum for every suspect above a risk of 0.5, before it is certain | +2.8% at p99 (1.6), 15 seeds |
| Fund one more build than the quorum needs | +2.5% (1.9) |
| Tolerate three failures of a worker | -0.3% (1.4) |
| Under overload, sample groups too, and fund a whole quorum in each attempt ([patch](worker-quorum-groups.patch)) | 135 against 117 on four hours of `peak` with 400 slots. Attempts took four or five builds |

## What stands in the way

On the tuning seeds 1 to 15, p99 is 54.5, and on seeds 101 to 115 it is 55.6 (standard error 2%). `mixed` went from 63.8 to 60.1 on seeds 1 to 10. Trusting every worker gave 53.7 on the first ten, so the rest of the way to 45 is the tail that [one large worker](where-the-time-goes.md) has too.
Under overload, one slot per worker still costs about 15%: an attempt at a verdict funds two builds, and is often held again before a worker has passed.

## Cost

- The evidence is statistical. The old rule was not absolute either: a broken worker and one flake satisfied it.
- When half of the farm breaks, about one valid change in five such incidents is still failed.
- The rate is over all targets. It does not show workers that fail one rare target and pass the others, which the old rule trusted too.
- The failures of a quorum may start together, so these farms now share the [short outage of one target](bugs/short-outage-fails-valid-change.md) with larger workers.
- `verify` has the new rule, but cannot check the rate. The `verify` of release 0.6 reports a verdict by quorum as a violation.
- After a change of leader, the old rule applies until the workers have passed again.
