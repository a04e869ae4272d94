# The driver of runs on the team's CI

## Problem
A worker stops its builds when its lease ends. A CI does not, so only the leader's knowledge keeps P3, and that leader can be killed, paused or restored from a backup
between any two steps. [The client](team-ci-client.md) could push, read and cancel. `docs/internals/architecture.md` describes the result; this file has the alternatives.
Those without numbers were weighed by reasoning, and were not built.

## Was this run pushed?
| Option | Outcome |
| --- | --- |
| Look for its branch | Rejected. Any Gitea writer can delete a branch, and its run continues. As a planted bug, this breaks P3 in the simulation |
| Recompute its commit, and compare it with the tip | The client's first design. A run can outlast its build, and then has no request from which to recompute a tree |
| Record the commit after the push | A crash in between leaves a run that may or may not have started, and a cancelled run could never be released while the remote is down |
| Record it before, and write the highest pushed id to the fence | Needs pushes in order of ids, so one run with a missing commit would block all others |
| Record it before, and number the pushes | Chosen. The state machine accepts each number once, so a former leader cannot share one |

A former leader's commands are forwarded to the new one, so the fence does not stop them. `FinishCiRun` therefore says whether its sender saw a branch, and the driver checks its
term after each read. A run whose push failed is not pushed again: its job gets a new id, so that "at most once" needs no further argument.

## Deleting
Deleting the branch before the release would make "a branch exists" imply "it holds a slot". But a result would then wait for a push, which takes up to 22 s on GitHub.
So the slot goes first, and a new leader lists the branches once. It deletes only those whose commit has the trailers of its queue.

My first version retried a refused deletion before any creation. At GitHub's interval the retry is always due again by the next permitted push, so no run would have started.
They now take turns. It also ended a push's error whenever no run was waiting, which is true for a moment after every refusal. I found both by rereading, not in the simulation, whose faults are all temporary.

## Timeouts
The design releases a slot once the CI's timeout has passed since the start. Each of these three literal readings breaks P3 in the simulation:
- Counting from the first start. A check can start long after another, and Buildbot repeats one after a restart.
- Counting while another check is queued.
- Releasing while Buildbot is down. It restarts its builds when it returns, next to the runs that replaced them. A CI that can be asked must now confirm the end.

Buildbot does not repeat a status that Gitea has missed, so a run can stay "queued" forever. Cancelling every run after `start_timeout` would resolve that, but would also send each run
that really waits for a machine to the back of the CI's queue, forever if the wait is always longer. The driver instead asks without cancelling, and needs the same answer twice.

## What counts against a change
The state machine first ignored every loss on the CI. GitHub reports a job that exceeds its timeout as cancelled, so a hanging change would have been rebuilt forever, and so would one whose
branch a hook refuses. Such losses now count like a worker's: it takes eight, three of them after a passed check of the mainline. A lost status, a silent timeout and an operator's release do not count.

A failure that follows mergeq's own cancellation of an obsolete run is dropped, because some systems report a stopped check as failed.

## Restore
The first leader of an epoch charges every unknown branch. An adopted run gets a new id, because a deleted cluster's branch can have an id that this one has used.
Funding stops in all queues until then. That contradicts "a slow remote delays no other queue", but the budget is the cluster's. A queue that did not use the CI when the epoch began blocks nothing;
it only pushes nothing before its own adoption.

## The fence of landings
Its message now has `[skip ci]`. A leader of release 0.5 recomputes that commit to recognize a landing, so the line depends on a prefix of the intent's id, which only rules version 5 uses.
Buildbot ignores the phrase, so on Gitea `connect` chooses a fence that is no branch for a CI with an account.

## Simulation
1,500 seeds found no violation. That made me distrust the checker, so eleven bugs were planted; each is reported within the 2,000 seeds of the tool, the rarest by only a few. One seed takes about 0.1 s.
A step is paused by running everything else inside one of its calls, so only one step is paused at a time. Raft, git and several queues are not simulated; `TeamCiOperationsIT` has two queues and a restore on a real Gitea.

## The planner without cancellation
The workload is `peak` with `cancel_delay_s` 1,500, so a cancelled build keeps its slot to its end. The simulator discards that build's result, although the driver reports it.
Seeds 1 to 12, with the 95% interval of the change in p99:

| Variant | Compared with | p99 |
| --- | --- | --- |
| No preemption | The default | -5.7% (-10.6 to -0.6) |
| Also a reserve of 10% of the slots, instead of 2.6% | No preemption | +2.1% (-0.3 to +4.5) |
| Also a reserve of 6%, and a price of 20 for the last slot | No preemption | +2.8% (-2.0 to +7.9) |
| Also a lowest price of 0.4, instead of 0.025 | No preemption | +2.0% (-0.3 to +4.3) |
| Also less value for unlikely paths | No preemption | +1.5% (-1.7 to +4.8) |

I expected less speculation to help, because a wrong guess costs a whole build. None of the four ways did, so only preemption depends on what `CancellationPrior` learns.
On seeds 1001 to 1048 of `mergeq simulate`, p99 falls from 62.5 to 60.7 minutes (-2.9%, standard error 0.7), and p50 from 44.2 to 43.5. The requirement is 62, and the mean's own standard error is 1.2%.

My first version also learned before the first pass, when the mean duration is only a lower bound and every build seems to have run to its end. That changed results at a delay of 30 s.
Now three seeds each of `peak` and `fail-fast` give identical figures, and one of three `mixed` seeds differs, by 0.6%. The planner for groups does not use this prior.

## Exact rules and limits in release 0.6

### The budget

mergeq cannot stop your CI's machines, so promise P3 rests on what your CI reports. A run holds its slot from before its push until one of these:

- All its checks have ended. With `--ci-fail-fast`, a failure ends those that have not reported.
- The CI has confirmed its cancellation.
- `--ci-timeout` has passed since the CI reported the start. Set it only if your CI really stops a check by then. Buildbot restarts its builds after an outage, so with `--ci-buildbot-url` it must also confirm the end.
- An administrator releases it.

A run that has not started never times out, or the runs of an outage would all start together afterwards. While your CI is down, the queue therefore stops, reports a problem, and fails no change.
Where mergeq cannot cancel, a run that it no longer needs keeps its slot to its end, and the planner learns to stop no run for the sake of another.

### Runs that do not end

A run keeps its slot if a required check never reports, as after a misspelled name, or if the CI could not post its last status. `mergeq status` then shows the problem `ci_run_stuck`.
Without `--ci-timeout`, it also does so when a running check has reported nothing for three times the duration of the longest recent run, plus `--ci-start-timeout`. A new leader assumes runs of 20 minutes until one has passed.

| Command | Effect |
| --- | --- |
| `mergeq ci runs` | Lists the runs that hold slots, with the state of each check and a link |
| `mergeq ci release RUN...` | Frees their slots. Their builds get new runs. First make sure that your CI has none of them queued or running |
| `mergeq ci release --unreported` | The same for every run that lacks a check, and has none that is queued or running |

The queue waives no check, because your CI may only be down. A wrong `--ci-check` ends with the next `mergeq connect`, but a check in `jobs.yaml` is also required of the change that removes it.
Let the pipeline report that name until the change has landed, for example with an empty job that the change itself adds. Make the change urgent, and release the older runs. To rename a check, keep the old name in the same way.

### Rates on GitHub

GitHub recommends at most 6 pushes a minute, so the queue starts runs every 22 s at most, and lands as often. One push starts all waiting runs, or lands all changes that are ready.

| Limit | Rate |
| --- | --- |
| Reads of results | 1,000 runs a minute for Actions and public Apps |
| Reads of commit statuses, and of a private App's check runs | 40 a minute, which is at least 400 runs an hour with two checks |
| Cancellations on Actions | 300 workflows an hour. Further runs continue to their end |

### Runs on the team's CI

For each queue and term, the leader runs three state machines. They have no threads of their own, and send no request while the queue has no run or branch.

| State machine | Waits for | Job |
| --- | --- | --- |
| `BranchPusher` | git | Merges each run's tree as a worker would, pushes waiting runs together, and deletes the branches of ended runs |
| `RunObserver` | The code host | Reads checks after each webhook and every `poll_interval`, and commits results |
| `RunCanceller` | The CI | Stops runs that are obsolete, have a failed check or have timed out, and asks about runs whose checks are silent |

Nothing is pushed or cancelled unless the cluster owns the fence of landings.

### Pushing once

Every push also moves the queue's *fence of builds*, such as `refs/mergeq/build-fence`, by compare-and-swap. A new leader moves it first, so no earlier push can take effect afterwards.
A leader does the same after any error.

Each push that creates branches has a number, which is committed before the push and written to the fence by it.

| The run has | Conclusion |
| --- | --- |
| No recorded branch | It has never been pushed. If it is cancelled, its slot is released at once |
| A number above the fence's, and above the last one that `ConfirmCiPush` has recorded | Its push did not take effect. Its slot is released, and its job gets a new run |
| Any other number | It was pushed, even if somebody has deleted its branch |

After a failed push, the next has half as many branches. A branch that is refused alone counts as a lost build, so a tree that a hook rejects fails only its own change.

### Ending

| Observation | Result |
| --- | --- |
| All checks have passed | Passed |
| A check has failed, and the others have ended or were cancelled | Failed. If mergeq had asked the CI to stop an obsolete run, it is cancelled instead |
| With `fail_fast`, a check has failed or was cancelled, and the others have ended or never reported | Failed, or lost if none has failed |
| All checks have ended, but one was skipped or cancelled by somebody else | Lost |
| Buildbot says twice that the run has ended, a status is missing, and no late status of an earlier run has arrived meanwhile | No evidence; the change is built again |
| The timeout has passed since the latest start, and no check is queued | With Buildbot or GitHub Actions, the run is cancelled, and is lost once they confirm that. Otherwise it ends without evidence |

Buildbot repeats its builds after an outage, which is why a timeout alone releases no slot on a CI that can be asked.

The planner treats the CI as the only worker of its jobs. A failure is confirmed by a passed check of the mainline and a further failure, and the CI is never quarantined.

### After a restore

The lost entries may have pushed branches, so `StartEpoch` stops all funding if a queue uses the CI. The leader then claims the fence, lists the branches, and commits `AdoptCiBranches`.
That charges each unknown branch as a cancelling run, also beyond the budget. The trailers of its commit name its queue and its checks.

### Assumptions of P3

- The CI runs nothing of a run after it has reported all required checks as ended, confirmed a cancellation, or reached the configured timeout.
- With `fail_fast`, it starts no unreported check after another has failed or was cancelled.
- It builds each branch once. Reruns by hand, and workflows without a required check, are not counted.
- An administrator releases only runs that will not start.
- Nobody deletes the branch of an open run that a restore then has to find.

### Testing

`CiSimulationTest` runs the driver, the state machine and the planner in virtual time, against a CI that confirms ends, one that only stops runs, and one that cannot.
It injects leader changes, paused leaders, late and unacknowledged pushes, deleted branches, restores, outages, and lost, repeated and forged statuses.
After every step, each run that the CI can still execute must hold a slot. `tools/check-planted-bugs` has eleven bugs for it, whose names start with `ci-`.

`mergeq verify` checks these runs only in the event log, because no worker records them. `fault-tests/run team-ci` compares them with the CI's own records.
