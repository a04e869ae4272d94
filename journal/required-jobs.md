# Required jobs

Workers were interchangeable, so a defect of one platform passed on another and landed. The options below were compared by reading
the code that each would change. Only the chosen ones were built, and their effect on latency at full load is not measured.

## What a job is in the state

| Option | Result |
| --- | --- |
| One slot that moves from job to job | Needs almost no state, but a build takes the sum of its jobs' durations |
| Each job is a build, and landing needs a set of passes | Every verdict rule and the planner would have to match trees across builds |
| A build without a slot, and one *run* per job that is a build only to the ledger and the workers | Chosen. Leases, refunds and logs stay as they are |

A finished build takes the worker and job of the run that decided it. Failure attribution then needs only two additions: a worker's
health has the key `WORKER/JOB`, and a check or confirmation names its job. Checks of all jobs for each failure were rejected, because
an absent platform would then delay the verdicts of changes that do not need it.

A confirmation first ran all jobs at once. Seed 3 of the fault simulation showed the flaw: a defect failed two jobs, and the one on an
untrusted worker always failed first and cancelled the other. Now the failed job runs alone, and the others start only if it passes.

## Who gets a slot

Reserving all of a build's slots at once fails with more jobs than slots, and starves a build that needs two busy platforms.
Letting any number of jobs wait fills a small platform's queue with speculative builds, whose other jobs waste the large platform.
So a build needs one job that starts now, and each job has at most one waiting build of the policy.

A waiting job takes the next slot without a planning round. The first version therefore let a backlog take every slot of a platform from
checks, confirmations and changes that need only that platform. `JobAdmission` now lets no job begin to wait while one of those does.
It also keeps blocked changes out of the candidates, which would otherwise preempt builds whose slots they cannot use. The price is
that a valuable build waits for the next slot of a busy platform instead of preempting.

## Where the jobs come from

Workers could read the file from each build's mainline commit, but the ledger needs the labels, and a pass must be discarded when the
jobs change. So the lander replicates them with `RequireJobs`. For an invalid file after a direct push, keeping the previous jobs would
land changes without a job that the push meant to add, so landing stops. A change to which no job applies runs all, because a
misspelled target would otherwise land it unbuilt.

An earlier worker would ignore a new field of `StartBuild`, and pass its own command. It has no labels, so it gets no runs, and runs use
a message type that it cannot decode.
