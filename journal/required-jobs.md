# Required jobs

Workers were interchangeable, so a defect of one platform passed on another and landed. The options below were compared by reading
the code that each would change. Only the chosen ones were built.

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

A job with a misspelled target never ran beside another job that did apply. The lander now compares the jobs with the graph of each tip.
An edit with an unknown target fails. For a target that disappears later, stopping all landing was rejected, because only a direct push
could then repair a rename. Failing the rename would need the graph of every commit instead of every tip. So the job applies to all targets.

An earlier worker would ignore a new field of `StartBuild`, and pass its own command. It has no labels, so it gets no runs, and runs use
a message type that it cannot decode.

## Latency

Measured in virtual time with the real state machine and planner, in a variant of `RequiredJobsPlanningTest`: 1,200 changes at 300 an hour,
builds of about 10 minutes, 1 to 3 of 300 log-uniform targets each, and 5% defects that fail one job. All jobs of a build take equally long,
and there are no flakes. Every verdict was right. The figures are minutes, for seeds 1, 2 and 3.

| Jobs | Slots | p50 | p95 | p99 | Slot time per change |
| --- | --- | --- | --- | --- | --- |
| None | 96 | 12.0, 11.9, 12.0 | 18.0, 17.5, 20.9 | 22.6, 20.4, 26.4 | 18.9, 20.4, 19.4 |
| 1 | 96 | 12.0, 11.9, 12.1 | 18.1, 17.5, 21.0 | 22.4, 20.5, 26.4 | 18.9, 20.5, 19.5 |
| 2 | 96 + 96 | 12.1, 12.0, 12.1 | 18.1, 17.5, 20.9 | 22.4, 20.5, 26.4 | 38.0, 41.1, 39.3 |
| 2 | 192 + 96 | 12.4, 12.3, 12.5 | 18.6, 17.9, 21.6 | 22.6, 21.3, 26.5 | 39.3, 42.5, 40.5 |

A larger pool for one job costs 0.4 minutes at p50 instead of gaining. The likely cause is that the planner prices slots by the free slots
of all platforms, and so fills the small one with less valuable builds. The latency of jobs is not measured on real processes.

At a budget of 800, two jobs for every change had a p50 of 19.7 and 19.8 minutes and a p99 of 28.7 and 34.4 (seeds 1 and 2; 1,000 changes at
600 an hour; each job takes 12 to 22 minutes, independently). One command at a budget of 400 had 18.4 and 18.3, and 27.1 and 30.4.

## Rules that still counted all workers

A later review ran the state machine and planner in virtual time with 150 Linux and 50 macOS workers, a budget of 800, and 1,500 changes at 1,200 an hour,
of which a third need macOS. About every 20 minutes, the macOS jobs that started during 30 to 230 s failed.

| Rules | Valid changes that failed, in 14 seeds |
| --- | --- |
| At first: any passed build shows that the farm worked, and outages are sought among all builds | 17 |
| Only a passed run of the failed job shows that the farm worked | 9 |
| Each job's builds are also scanned for an outage | 3 |

An interval of one job is used only once it has ended. An open one would pause the other platforms, or discard the failures of a broken mainline without end.
The last 3 failures, and 7 in one of 16 further seeds, were in outages of 37 and 51 s. Those hit too few changes for the scan, and had passes within a short interval on
both sides. These runs also spent up to 52 s in the planner, which tested the trust of every Linux worker for a confirmation on macOS. It now tests the labels first.

Both failures of each such change were in the same outage. Two failures of a job therefore now confirm each other only if a passed run of that job started between them.
Otherwise the second failure must follow a check. With uniform targets and outages of 30 to 60 s, 8 paired seeds went from 12 wrong failures to none. On 22 seeds with
log-uniform targets and outages of 30 to 230 s, neither rule failed a valid change, and both had a mean p99 of 30.5 minutes.

A change that lost every macOS job never failed, because the limit on losses asked for 8 workers and the platform had 3. The limit now counts the job's workers. It was
also missed, with or without jobs, once every worker had a loss that did not count, because all further builds then went to one worker. A job with one worker still never reaches it.

A check that was cancelling when the jobs changed could open a fault for a removed job, which no check could clear. Its result is now discarded.
Random edits of the jobs, new epochs, new planners, closed sessions and restored snapshots showed no divergence, leaked slot or wrong verdict.

## Exact rules and limits in release 0.6

### Required jobs

- A build runs each job that applies to one of its targets, or every job if none does. It passes when all have passed, and the first failure cancels the others.
  Each job gets all the build's targets, and its name in `MERGEQ_JOB`.
- Each running job takes one slot. A job that no worker can run is a problem, and stops only the changes that need it and their dependents.
- `mergeq explain` lists a change's jobs, and `mergeq logs ID --job NAME` prints the log of one. The log of the whole build is empty until it ends, and then that of the job that decided it.
- Builds use the mainline's jobs, even for a change that edits the file. Once the edit lands, the changes whose jobs differ are built again.
  A script that a job runs comes from the change's tree, unless you read it with `git show "$MERGEQ_MAINLINE_COMMIT:PATH"`.
- A change fails as `invalid_job_file` if it makes the file invalid or names a target that does not exist. If a target is removed later, its job applies to all targets,
  and that is reported as a problem. With a target command, `targets` needs its graph for each landing.
- While the mainline's file is invalid, only a change that repairs it lands, on the jobs that were last valid. Make it urgent if other changes precede it.
- To repair a job that can never pass, submit a change that edits only this file. If the job fails with that change and twice without it, its new command decides.
  A job that the change removes or relabels counts as passed. If no worker has a job's labels, give them to any worker until the repair has landed. The queue waives no job, because its workers may only be down.

### Platforms

For required jobs, list the labels of each kind of CI machine in `launcher.yaml`, as in
`platforms: [linux, "arm,gpu"]`. The request gets one element as `${labels}`, and must start `mergeq job --label LABELS` on such a machine.
A job that lacks its ticket's labels is refused. With the Buildbot recipe, give each Buildbot worker the property `mergeq_labels`.
