# The client for the team's CI

## Problem
A run on the team's CI is a pushed branch. mergeq must start it exactly once, learn its result from a host on which every writer can post
statuses, and know when it has ended, because only then may its slot be released. `git.ci` and `codehost.ci` do this. [The driver](team-ci-driver.md) calls them.

## From reports to a state
`CiRunEvaluator` is a pure function of one read, so a new leader needs no memory of earlier ones.

| Question | Option | Outcome |
| --- | --- | --- |
| Which status counts | The latest of each check, as the hosts' combined status has it | Rejected. A forged status hides the real one, and a rerun turns a failure into a pass if the leader was not looking |
| | The first result | Rejected. It lands a change whose rerun has visibly failed, and ends a run that the CI is retrying |
| | The worst result of all attempts | Chosen. It does not depend on the order, and covers jobs with equal names. The cost: a failure that the CI retries by itself counts as a failure |
| When a check has ended | Every attempt has ended | Rejected. After losing a worker, Buildbot posts `pending` for the old build and never ends it |
| | The newest attempt has ended; a status's URL identifies its attempt | Chosen. `pending` after the same attempt's pass is late. After a failure it is a retry, and keeps the slot |
| What `error` means | A failure | Rejected. Buildbot posts it for cancellations and its own exceptions, so an outage would fail changes. A CI that posts it for a real failure gives no evidence |
| What `pending` means | The check has started | My first version, and wrong. Real Buildbot posts `Build pending.` for a queued request. The timeout would have released the slots of an outage's runs |
| | Queued if the description says pending, queued, scheduled or waiting | Chosen, and checked only with Buildbot. Its two `pending` statuses have different URLs and are sent concurrently, so any later report supersedes a queued one |
| A required job that is skipped or absent | | Failed if its workflow failed, since a job that is not required can be the cause. Otherwise cancelled, which is no evidence |
| When an absent job counts as never reported | All workflows have ended | Insufficient. The workflows of a push are created separately. The oldest must also be a minute old on the host's clock, which is a guess: no host states a bound |

Statuses cannot say that a check will never report. Such a run stays `RUNNING`, with `failedChecks` and the unreported checks visible.

## Cancellation
`CiCanceller.cancelRuns` is repeated until it returns `ENDED`. `NOT_FOUND` releases nothing, because the CI may still notice the branch.

- **Actions:** the batched read finds the workflows, so a round without a due request costs no REST request. `force-cancel` follows after 5 minutes, because GitHub's description
  reserves it for runs that ignore `cancel`. A new leader starts those 5 minutes again. Status 409 confirms nothing.
- **Buildbot:** I first looked runs up with `changes?branch=`. Its source maps only `changeid` to SQL, so that loads every change of the master's history. `buildsets` filters by
  time and completion in SQL. Requests are matched by branch, because the poller attributes unseen mainline commits to the new branch and builds them too.
  A scheduler with a `treeStableTimer` can still create a request after the confirmation.
- **Gitea Actions** has no route for it.

## Commits and branches
- The fence `refs/mergeq/build-fence` gets a new value in every push. Git does not send an unchanged ref, so `--force-with-lease` alone would be compared only by the client, before a pause.
- It names the epoch and term, so a former leader cannot claim it back. Any Gitea writer can overwrite the ref, so a leader must confirm its leadership before it claims again.
  Another lineage is not refused here: the fence of landings decides who owns a repository.
- Creations and deletions share a push, because GitHub recommends at most 6 pushes a minute, landings included.
- The message has no text of a change. Targets are percent-encoded, because a list of skip phrases would miss those of other CI systems. Beyond 30,000 characters they become `*`.
  A pipeline reads them with `git log -1 --format='%(trailers:key=Mergeq-Target,valueonly)'`, and the base with the key `Mergeq-Base`.

## Requests
The GitHub rows marked "asserted" are counted by the test server; the others follow from the code.

| Operation | Requests | Own limit |
| --- | --- | --- |
| Gitea, statuses | 1 per run and read, and 1 more per 50 statuses | 8 at a time |
| Gitea Actions | 1 per run and read, and 1 per workflow | 8 at a time |
| GitHub, any read (asserted) | 1 query of 1 point per 50 runs, and 1 per further 100 check runs or suites of the largest | 20 a minute: 1,000 runs a minute, 1,200 points an hour |
| GitHub, statuses (asserted) | 1 REST request per run whenever a read finds its statuses changed: from 1 to 3 per check | 40 a minute: with two checks, at least 400 runs an hour |
| GitHub, private App | 1 REST request per run | The same 40 |
| Actions, cancellation (asserted) | 1 write per workflow, and 1 more every 5 minutes | Spare write permits, and at most 300 of the hour's 400 comments |
| Buildbot, cancellation | Per round: 1 login, 2 or 3 reads, and 1 call per open request | |
| git | 1 push per 500 branches; a claim is 1 listing, at most 1 fetch and 1 push | |

GitHub does not say whether a cancellation creates content, so it is charged as if it did. With 6 pushes a minute, a run waits up to 10 s for its branch.
Gitea took 0.4 s for a push of 1 branch and 5.2 s for 50 (one measurement each, on 3 cores of a busy machine), so its pushes should be much smaller than the limit.

## What was checked
| Claim | Source |
| --- | --- |
| Statuses, their paging, forged ones, a missing commit, atomic pushes with the fence, repeated deletion, webhooks | Gitea 1.25.5, in `GiteaCiIT` |
| `sort=highestindex` lists the oldest status first; any text is accepted as a state; a tag's run has no `head_branch` | Gitea 1.25.5, with `curl` |
| Gitea Actions: queued, running, failed, skipped, passed; a dispatch and another branch at the same commit | Gitea 1.25.5, with a test client of its runner protocol. No real runner |
| Buildbot: trailers, a pass, a failure beside a running check, cancelling queued and running builds, login, refusals | Buildbot 3.7, in `GiteaCiIT`. Its status mapping and queries: its source |
| GitHub's fields, enumerations, routes and status codes | `@octokit/graphql-schema` 16.0.0 and `@octokit/openapi` 24.0.0, on each request of `GitHubCiIT`. Webhook fields: the latter, by reading |
| Skip phrases | docs.github.com, "Skipping workflow runs" |
| Not checked on real GitHub | That `CheckSuite.branch` is set for a push and null after a deletion; that the rollup keeps earlier attempts; the time of a query for 50 commits; atomic pushes with a custom ref |
| Not checked on real Gitea | A rerun of Actions, which may replace a job's earlier result; whether a workflow can be reported as ended before all its jobs, which the evaluator allows for |

## What the coordinator must handle
- **Gitea refuses to delete a protected branch,** by push and through the API, even for an administrator on the allowlist. `mergeq/build/*` cannot be both protected and cleaned up.
  Results are tied to the commit, so an unprotected branch is safe, because the queue records the commit before its push.
- **Gitea lists the runs of Actions only to an owner.** A repository administrator gets status 403, and the client names the remedy.
- On Actions a check's name is the job's name, not Gitea's status context `WORKFLOW / JOB (push)`.
- The GitHub App needs write permission for Actions to cancel, and the event `workflow_run`, because a run ends with its workflow. Gitea's hook needs that event too.
- A run ends with the workflows that have its required checks. Others of the same push continue unless they are cancelled.
- A GitHub job that exceeds `timeout-minutes` is reported as cancelled, according to users' reports, so a hanging change gives no failure.
- One check can be queued while another runs. A timeout must count from the last start, and `CiRunState.checks` shows each.
- Any workflow's token can create a check run as Actions. That cannot override a real failure, but could add one, or stand in for a job that does not exist.
- After a cancellation Buildbot can leave a process of a killed worker running, which its API does not show.
