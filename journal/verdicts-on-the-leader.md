# Verdicts on the leader

## Problem

Up to rules version 4, `FailureConfirmation` and the rules for lost builds and prerequisites were part of the state machine. Tuning one of
their constants needed a rules version. The planner had its own idea of what a verdict needs (`FailureScope`: one matching failure), and the two disagreed:

- A refuted build is no second failure, but the planner stopped the hedge. Release 0.5 lost 9.2% (1.1) of p99 on `peak` against release 0.4.
- Evidence expired while a change waited, and the planner did not notice. The defective changes of a backlog [failed one build duration apart](bugs/held-defects-drain-slowly.md).

## Design

`EvidenceAccount` in the planner is the only rule. `FailureReview` runs it on what has happened, and proposes the verdict. `FailureForecast` runs the same code
for one path, with unfinished builds of other changes counted as passes, and tells the policy how many failed builds are missing.

`FailChange` only defers a failure. `DecideFailure` then confirms it, resumes the builds, or holds the change. The state machine checks that the named builds and checks
exist, that the deciding build's assumptions held, and that no pass, discard or fault of the mainline has outdated them. It does not count them. The event
`failure_confirmed` names the evidence, and `ConfirmationCheck` applies the manual's rules to it, with no code in common.

The evidence is one deciding build of the change itself, supporting builds that have the change in their trees, and checks. It names no run, session or worker.
A group's failure can thus be a supporting build but not the deciding one, a run without a worker concerns only `WorkerTrust`, and a test's name is one more optional field.

| Question | Chosen | Rejected by argument |
| --- | --- | --- |
| Who decides under rules version 4 | The state machine's frozen copy, through the same interface | The leader's account. It remembers more, so it would propose forever what the old rules refuse |
| Passes around a failure | The leader's memory, kept while a pending change is older. Each sample keeps its own interval | More replicated samples: they enlarge every snapshot, and the interval still shrinks with the mean duration |
| A restarted leader | It starts from 64 replicated passes, and the forecast funds the build that the lost samples would have saved | Replicating a flag for each failure: one more command for each failed build |
| Checks that newer ones displace | `RetainChecks` copies them to the change, only once they are in the older half of the 64 | Retention in the state machine: each passed check would read every failing change, as in release 0.3 |
| A merge conflict or a refused push | It fails at once unless an earlier conflicting change is displaced. Otherwise it is deferred with its verdict | Always asking the leader: one more commit for the common case |
| The policy's account | A second instance that observes the same transitions | Passing one instance through every policy |

The frozen copies in `core.legacy` repeat much of the leader's logic. That is the price of exact replay; what has no constant and is unlikely to be tuned is shared.

## Measurements

No constant was tuned. Seeds 30,001 to 30,040 served as a first check: `peak` +0.7% (1.1) against release 0.4, and `intermittent` -1.1% (2.6) against release 0.5.

These are paired seeds from 20,001 of `mergeq simulate`, on commit e873f6f1. Times are geometric means in minutes, with the change and its standard error.

| Profile | Against | Seeds | p50 | p99 | False rejections per run |
| --- | --- | --- | --- | --- | --- |
| `peak` | 0.4 | 100 | +0.4% (0.2) | 51.8 to 51.8, +0.1% (0.7) | 0.42 to 0.38 (0.04) |
| `peak` | 0.5 | 100 | -1.5% (0.2) | 56.5 to 51.8, -8.3% (1.1) | 0.39 to 0.38 (0.04) |
| `mixed` | 0.5 | 100 | -1.1% (0.6) | 54.8 to 53.1, -3.0% (1.3) | 0.86 to 0.92 (0.08) |
| `intermittent` | 0.5 | 200 | -0.6% (0.5) | 57.2 to 56.7, -0.9% (1.2) | 2.32 to 2.48 (0.09) |

Repeated on commit 7804b7ec with 200 seeds each, `intermittent` gave the same figures. `peak` against 0.4 had a p99 of 51.9 to 52.1, +0.3% (0.5), and false rejections of 0.41 to 0.39 (0.03).
`mixed` against 0.5 had 55.7 to 54.4, -2.3% (1.0), and 0.79 to 0.83 (0.05).

The rise of false rejections on `intermittent` is 1.7 standard errors: +0.31 (0.12) on the first 100 seeds, +0.01 (0.14) on the next 100, and -0.02 (0.23) on the 40 above.
It may be real. A build that is funded early still includes a pending intermittent dependency, whereas the late confirming build of release 0.5 ran after that had landed.
I did not trace it. A lower `maxLateFalseRejectionProbability` is the first thing to try.

One seed each of `hot-overload` and `opaque` took about the same CPU time as in release 0.5: 47 and 44 s, against 47 and 42 s.

## What went wrong

- The fault simulation rejected a verdict with required jobs under my first independent check. That check ignored a run that failed after its build had been asked to stop,
  which the state machine counts. I corrected that by reading, because the seed no longer repeated after a rebase. Then 150 seeds of each mode passed.

## Limits

- The forecast expects a CI job's failure to be trusted. Where jobs run one build each, a chain of defective changes is still confirmed one after another.
- The policy cannot choose a worker. On an idle farm, a build that it funds early may run on a worker without a recent pass, and count for nothing. A path gets at most six.
- The log of a replay omits other clients' builds, so its evidence is not checked.
