# The verdict and the slot of a run on the team's CI

## Problem
Release 0.6 judged a run afresh from each read, looked only at its required checks, and had one event for two questions: what the
result is, and whether the slot is free. A model's scripts showed nine bugs with that cause. This file replaces the rules of
[the client](team-ci-client.md) and [the driver](team-ci-driver.md) where they differ. The options below were weighed by reasoning, not measured.

## The record
`CheckState.TRANSITIONS` is the table. A failure is final, a skip or a cancellation can only become worse, and nothing returns to "unreported".
A pass can reopen, for another job of the same name. Each read starts from the states in the replicated run, so a failover forgets nothing.
On Gitea a rerun overwrites its job, so for a job in its second attempt the commit's statuses are read too.

## The verdict
| Result | When |
| --- | --- |
| Failed | A required check has failed. The verdict is committed at once, with `keepsSlot` |
| Passed | Every required check has passed, and every workflow of the push has listed all its jobs. Gitea lists them at once, GitHub only at the workflow's end |
| Lost | Everything has ended, and neither holds |

| Option for GitHub's late jobs | Outcome |
| --- | --- |
| Learn from earlier runs which workflow has which job | Rejected. Conditions and path filters vary by run, and a new leader knows nothing |
| Wait only for the workflows that already have a required job | The old rule, and the bug |
| Wait for all workflows of the push | Chosen. A slow workflow that is not required delays the landing; one that waits is named after `start_timeout` |

A failure that follows a cancelled job in its workflow counts as running until the workflow's conclusion, and as cancelled if that is "cancelled".
Ignoring every failure of a cancelled workflow was simpler, but mergeq cancels workflows itself, after real failures.

Jenkins posts `error` for a failed step, and Buildbot for a cancellation. Counting `error` as a failure unless the CI is known to be Buildbot would let two
cancellations fail a valid change on every other CI. So it is a failure only if its description says so. A `warning` is one unless it says that nothing was built.

## The slot
It is free when no check, job or workflow of the push is open. The timeout does not apply while anything is queued, or while a check is unreported.
The exception is an unreported check beside one that has stopped or overrun, if `fail_fast` is set, the CI confirms the end, or it lists its jobs.
The report proposed to let any failed check enable the timeout. That still releases the runs of a defective change during an outage of the other check's machines.
The cost is that a staged pipeline with only `--ci-timeout` now needs `--ci-fail-fast`, which the problem names.

A commit status does not say that its build has completed. After a first `failure`:

| CI | The slot is free |
| --- | --- |
| Any | At a second result of that build |
| With a cancel request | When the request finds nothing to stop, or 15 s after it was accepted |
| TeamCity without one | After the longest recent passing run, or the timeout. That is an estimate: the second status may be missing |
| Another without one | At once, until it has posted a second result for a released run. From then on like TeamCity |

## Wrong options
`AssumptionMonitor` reads a run that `fail_fast` or the timeout has released, after each webhook and three times within four minutes. A new job charges it again (`ChargeCiBranch`).
The start of an unreported check refutes `fail_fast`, and a late pass the timeout. No leader then uses the option until it changes. The budget is exceeded until that evidence
arrives. A pass that the CI merely delivers late also counts as evidence, which only keeps slots.

## Runs that cannot be pushed
`PushMonitor` commits `SetCiOutage` when the pusher has completed nothing for 20 s plus the push interval. The CI then counts as a job's absent worker, for which the planner already has rules.
A limit of one unpushed run for each queue would have needed no new event, but a hundred release queues on one remote would still take the budget.
The delay is at least twice the latest completed step, or a slow merge would lose its run every time. The runs of the one push in doubt keep their slots.

## What remains
- A workflow that the host creates only after all others of its push have ended is missed, unless the previous run had more workflows. No host announces their number.
- On GitHub, a rerun between two reads hides a failure if the rollup omits earlier attempts. That was not checked on GitHub.

## Proposed fixes that were not built

Each was rejected by argument alone; none was tried. The bugs are open, but other fixes have narrowed [the restore](bugs/restored-code-host.md#limit),
[the lost runners](bugs/ci-lost-runners-count-as-failures.md) and [the release branch](bugs/release-branch-unprotected.md).

| Bug | Proposal | Objection |
| --- | --- | --- |
| `restored-host-exceeds-ci-budget` | Keep the slots of a push in doubt | The next leader sees the same log and refs as after a push that never arrived. Each failover during a push would keep slots until an administrator releases them |
| `ci-lost-runners-count-as-failures` | Fund a third run beside the second | A run and its hedge are lost together, so a third failure is independent only as a third round, which every defect would pay |
| `empty-approval-without-webhook` | Count a stacked approval only if mergeq saw a diff at that time | It sees none for an unlabelled child during a failover or with `--no-webhooks`, so those would all need a second approval |
| `gitea-writer-pushes-fence-and-runs` | Discard a run whose branch has moved | Results are read for the recorded commit, so a move changes no verdict. The writer's own run is not charged either way |
| `release-branch-unprotected` | Admit nothing until the protection is verified | Queues of unprotected branches that work today would stop at the upgrade |
| `ci-staged-pipeline-keeps-slot` | `connect` refuses without a statement of how runs end | Every existing `connect` command without these options would fail. The failure now counts at once, and `ci_run_stuck` names the option |

## The scenario with groups and a restore

`fault-tests/run team-ci --require-groups --restore` has not passed yet. With `--github --pipeline STAGED` and 16 pull requests it reached the backup, to which it gave a wrong option.
That is corrected. On Gitea and Buildbot, `--pull-requests 1 --budget 2 --fault-interval-s 0 --restore` passes all audits, with at most 2 runs at once. A run there with 30 pull requests and three kills was stopped 3 minutes after the last kill, unfinished.
