# Setting up the team's CI, and the scenario that proves it

## Problem
A team must get from its existing pipeline to a landed pull request in three commands. The usual mistakes, such as a misspelled check, the wrong account or a branch filter, all look the same
from the queue: a run that never ends.

## Where the required checks are
| Option | Outcome |
| --- | --- |
| Only in `.mergeq/jobs.yaml` | Rejected. The first step would be a commit to the repository |
| `--ci-check` is a default that the file replaces, like `--build-command` | Rejected. A repository with a file for workers would silently drop `ci/windows`, which is the very bug of the trial that led to this mode |
| The configured checks that no job names form one more job | Chosen. The lander records it like any job, so the state machine knows only jobs, and a change of the checks rebuilds what is pending |

The reporter, the timeouts and the cancellation stay in each coordinator's file, because they include credentials. `connect` restarts all coordinators together when the checks change,
so that two leaders never require different ones. A change that adds `checks` to a queue without a CI fails as `invalid_job_file`; it would otherwise stop every later landing.

A cluster without a build command still writes `build.repository_url` into the workers' template. A worker without that section simulates builds, and would pass every change.

## The trial run of `connect --check`
| Option | Outcome |
| --- | --- |
| The command pushes a branch of its own | Rejected. It is outside the budget, and proves nothing about the coordinators' access |
| A periodic check of the mainline | My first version. The planner preempts a periodic check that no failure waits for, so the run was cancelled before its push |
| A check of a direct push | Rejected. Its failure opens a fault, and a misconfigured pipeline would then be rerun every minute |
| A check with the purpose `CI_TEST` | Chosen. Nothing preempts it, and its failure is no evidence |

Only the queue's own result counts as a pass. The command also reads the commit on the host, because only that shows what was reported *instead*: other names, or the same name from another account.

## Cancelling with an HTTP template
A response's meaning is unknown, so none confirms an end; only the checks do. Most systems address a build by a number that appears only in the status's link. Sending the request to that link
would let a status choose who gets the credentials, so `${number}` takes only digits from it, and no placeholder may be in the host.

## The fence
On a code host the fence was a branch, so each landing started the team's CI: 26 runs in the first GitHub scenario, which put 42 runs on a budget of 40. `[skip ci]` stops Actions, but not Buildbot or Jenkins.
On Gitea with `--ci-account`, the fence is therefore `refs/mergeq/fence`, as on plain git. The cost is that any writer can push it. On GitHub it stays a branch, because every write to the host
waits until the API shows the fence, and GitHub does not document that for other refs. Switching between the two with a pending pull request worked in both directions on Gitea.

## What `fault-tests/run team-ci` found
| Finding | Cause | Fix |
| --- | --- | --- |
| The GitHub test server refused 7 pushes in 13 minutes | A push of the fence alone, and a new leader's claim, followed other pushes at once. One stream of pushes every 11 s had left room for them; two every 22 s leave none | Both wait for their interval |
| mergeq wrote 5 statuses a second for 30 waiting pull requests | A status quoted the CI's problem, whose count and first branch kept changing, and statuses of blocked changes have no bound on writes | The status only says that there is a problem |
| The page said that no build can start | It counted workers | The summary says whether the CI builds |

Buildbot is the scenario's bottleneck. Its reporter posts one status at a time, six per run, and drops those that it cannot deliver. On four shared cores it posted about 1.3 a second, and lagged
up to 30 s behind its builds, so each kill of Gitea or Buildbot lost the results of all open runs. `steps.Git` and a poll every second made that worse, because the workers share the master's process.
My first workload, with 18% failing pull requests at 1,200 an hour, built a backlog that would have outlasted the scenario's timeouts. It now has 10% at 900 an hour.

Buildbot's records have whole seconds, so an excess of the budget for less than a second could go unnoticed there. The model of Actions records milliseconds.

That lag also showed a feedback loop. The driver replaced a run whose status had not come after two inquiries, the replacement lengthened the reporter's backlog, and soon every status was too late:
57 of 253 finished runs were lost, and a run with groups was stopped at 141 of 200 verdicts, as its oldest pull request reached the timeout. A late status now postpones that decision for all later runs.
The next run, without groups, had lost 29 of 221 when last counted, with a kill about every 55 s. The two differ in groups too, so this is not the gain of the fix alone.

## Results
One run each, on four cores of a busy machine.

| Options | Result |
| --- | --- |
| `--cluster-option=--max-group-size=1` | 200 pull requests right, 180 landed. At most 7 of 351 runs at once on a budget of 8 |
| `--github --budget 40 --check-s 10 --rate 1200` | 199 of 200 right; see `bugs/ci-lost-runners-count-as-failures.md`. At most 40 of 636 runs at once, and no request refused |
| `--pull-requests 40 --rate 600 --budget 4 --fault-interval-s 0` | Passed check to pushed landing: 0.52 s at p50, 0.87 s at most, of 36. Two runs of 20 on three loaded cores had 4.2 s at most |
| `--idle-s 120 --baseline`, with release 0.5 | 20 API requests for both, but 32 git requests against 8, so this check fails |

The further git requests come every 10 s, which is the interval at which `FenceGate` reads the fence. It was added after release 0.5, and runs without a CI too. The driver sends nothing while idle.

## Exact rules and limits in release 0.6

### Options of mergeq connect

They are stored in each coordinator's configuration, and no credential is replicated. The checks replace the workers' build command.
They are independent of the checks that your branch rules require of a pull request before it enters the queue.

Only the configured source counts, and on Actions only the workflows that the push of the run's branch has started. A check that has failed once stays failed for that run, even if you rerun it;
mergeq confirms a failure with a new run before it fails a change. Failures of runs that started at different times and end together, as after a loss of runners, are discarded unless that is common on your CI. An absent, skipped or cancelled check has not passed, and neither has one with the state `error`.

### Changing the checks

`mergeq connect` and `mergeq disconnect` raise `ci_revision` in the configuration when they change the checks. `connect` records an added check in the cluster before it saves anything, and exits with status 3 if the cluster does not answer,
unless all coordinators are stopped and on this machine. Other changes are recorded when a coordinator that has them leads. A push that is already running can still land.
From then on, a leader with other checks and a lower revision lands nothing, and `mergeq status` shows the cause as `Remote error`. Copy the current configuration to that coordinator, and restart it.
To remove a check by editing the file, also raise `ci_revision`.

### Testing the set-up

On a connected cluster, `mergeq connect --check` checks the repository's settings, and then runs the pipeline once on the mainline, in a slot of the budget.

| It reports | Do this |
| --- | --- |
| A check never reported, and others did | Compare its name with those that the message lists |
| Another account reported the check | Pass that account as `--ci-account` |
| Nothing was reported | Make the pipeline build `mergeq/build/*`. The commit of this run modifies no file, so remove path filters for those branches |
| A check failed | Open the link: the mainline itself does not pass |

### GitHub Actions

`mergeq connect` creates a ruleset under which only the App can push these branches. GitHub reports a job that exceeds its `timeout-minutes` as cancelled, so put the timeout on a step to make a hanging test fail.

### Gitea Actions

Use the same `on` section. `--ci-check` takes the name of a job, such as `test`, and not the status `CI / test (push)`. Gitea lists runs only to an owner of the repository,
so add the queue's account to the team *Owners*. Gitea has no API that cancels a run.

On Gitea, no protection rule may match `mergeq/build/*`, because Gitea refuses to delete a protected branch. A writer who overwrites such a branch changes no result, since results belong to the commit.

### Buildbot

Poll the queue's branches, and report each builder as a status:

The filter keeps the poller from building new mainline commits under the name of a run's branch. Set no `treeStableTimer`. To let mergeq cancel runs, save `USER:PASSWORD` of an account that may stop builds in a file:

### Other systems

The path, the query and the optional `body` can use `${branch}`, `${commit}`, `${run}`, and `${number}`, which is the last number in the path of a check's link.
`tls.trusted_certificate` names a private authority. mergeq repeats the request until the checks have ended; no response frees the slot. This is tested only against a local test server.

### What a pipeline can read

`*` means all targets, and also replaces a list of over 30,000 characters. In a name, characters other than letters, digits and `/:._-+=,` are percent-encoded.

### Checks for some targets, and workers too

Your CI gets one branch for each job, and mergeq waits only for that job's checks. To stay within the budget, make the pipeline skip the others: the trailers `Mergeq-Check` name those of the run, percent-encoded.

The checks of `--ci-check` that no job names form one more job, `ci`, which every build needs. If the file names all checks, connect with only `--ci-actions`, `--ci-account` or `--ci-app-id`.
