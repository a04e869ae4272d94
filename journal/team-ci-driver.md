# The driver of runs on the team's CI

## Problem
A worker stops its builds when its lease ends. A CI does not, so only the leader's knowledge keeps P3, and that leader can be killed, paused or restored from a backup
between any two steps. [The client](team-ci-client.md) could push, read and cancel. `docs/internals/team-ci.md` describes the result; this file has the alternatives.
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
