# Shadow mode

## The problem

`connect` blocked everyone's merges at once, and nothing undid it. A team could not learn what the queue would do to its day without betting that day.

## Options

Only the last one was built. The others were rejected on paper, for the reasons given.

| Option | Why not, or why |
| --- | --- |
| Queue each open pull request that has its approvals, behind a `CodeHost` that drops writes, and never land | People merge as soon as a pull request qualifies, so the merge precedes the verdict. The queue then marks it landed without a build. A passed one that nobody merges blocks the failures of its dependents forever |
| Land on a private remote that tracks the host's mainline | Every coordinator and worker must reach one more git server. After the first rejection the two mainlines differ, and each later branch contains the rejected commit, so it fails for another's defect. A reset needs an empty queue, which a busy team never has |
| Keep the rejected diff out of the queue's belief, but not out of its commits | Later builds contain the defect although the mainline counts as verified |
| **Treat the merge as the label, and let the queue's mainline trail the host's** | Each change is the diff between two commits of the host, and landing it is a move to the second. Workers fetch everything from the host. There is no push, no second remote, no change to `core` and no new stored format. It needs one API request per commit, to name the pull request |

The price is that the queue's mainline must take the host's commits in order, the rejected ones too. `Lander` is reused with another `LandingRepository`, and passes a
rejected merge as a direct push. The existing checks then find the mainline broken, which is what happened.

The report is computed from the history. A merge waits for all earlier ones, so its time is instead taken from its passed build and those of the earlier merges that share a target.

## Measurements

The last 40 commits of cJSON (to 6d9f244) were replayed as pull requests on Gitea 1.25.5, by merge, squash and rebase in turn, with three planted semantic conflicts and their
fixes: 49 merges. A build was CMake and CTest, about 9 s, with a budget of 4 on six shared cores. The leader was killed once in each run. The token could have written. Building
each of the host's commits separately gave the expected result: 3 merges broke the mainline, 3 others were merged while it was broken, and 43 passed.

| Run | Would land | Would reject | Not judged | Delay, p50 and maximum |
| --- | --- | --- | --- | --- |
| A merge every 10 s, first rule for a broken mainline | 43 | 3 | 3 | 10 and 23 s |
| A merge every 4 to 6 s, first rule | 39 | 3 | **7** | 15 and 35 s |
| The same, final rule | 43 | 3 | 3 | 22 and 54 s |
| The same, without a target graph | 43 | 3 | 3 | 13 and 29 s |

In every run, the rejected merges were the planted ones. The protection, labels, webhooks and settings were equal before and after, and the refs, statuses and comments were only those of
the replay. The queue's account sent 54 to 59 API requests, all `GET`.

## What was wrong at first

The second run showed the first of these. The others were found by reading the rules.

- The first rule skipped a failing merge while the mainline was broken, unless a change on the broken targets had landed since. This build command builds all targets, so four valid merges that
  failed before a fix landed were skipped after it. Now a check must have failed since the latest landing. Requiring a failed check of the exact commit would cost one build for each skipped merge.
- A change that fails on a broken target that it does not affect is never held. It would have blocked its own fix, so deferred and repeated failures count too.
- The planner moves a suspect to the end of the queue, behind merges that cannot land before it. The follower withdraws those and submits them again.
- Waiting one poll for the host's record of a merge delayed every merge, and was too short at a short poll interval. Only a commit without a pull request waits now, for 10 s.

## Disconnecting

The current settings do not tell whether an allowlist existed before `connect`, so a stateless undo would either leave the branch locked or open it further than it was. `connect`
therefore records the request that undoes each repair, with the fields that it left. `disconnect` sends it only if those are unchanged.

## What remains

- Verdicts behind a rejected merge are computed again, one breakage after another. The queue's own counterfactual builds, without that merge, are discarded.
- On GitHub, the two lookups and `disconnect` have run only against the test server, and shadow mode as a whole has not run.

## Exact rules and limits in release 0.6

### The report

same data. Both cover the queue's latest 5,000 changes. `mergeq logs CHANGE` prints the build that decided a merge.

| Outcome | Meaning |
| --- | --- |
| `would_land` | Its build passed. `AFTER` is how much later than on the host it would have landed |
| `would_reject` | It failed on a mainline that passed without it, so the queue would have prevented this breakage |
| `not_judged` | It failed while the host's mainline was already broken. Or it was empty, somebody cancelled it, a force-push removed it, or the host does not show which of its commits were pushed directly |
| `pending` | It or an earlier merge has no verdict yet |

### How it works

A merge on the host takes the place of the label. Each merged pull request becomes a change with exactly the diff that it added to the default
branch, whether it was merged, squashed or rebased. So do direct pushes, of which those that follow closely count as one. The queue builds these changes speculatively within its budget, on a mainline that trails the
host's. "Landed" in other commands and on the web page means that this mainline has advanced to the host's commit.

- A rejected merge stays in the host's history. The later merges that share a target with it are built again with it, so their times are longer than
  a live queue's, and a second defect on a broken target is `not_judged`. With more than about one breakage per build duration, the report falls behind.
- Pull requests that are never merged are not built, and approvals and checks are not evaluated. With the credentials for landing, `mergeq connect --no-shadow --check` lists the branch rules that mergeq cannot apply.
- Times start when a poll notices the merge. A pause of landing stops the report, and `mergeq urgent` has no lasting effect.

### Disconnecting

The command removes the connection from each coordinator in the directory, and restarts those that run on this machine. For a cluster on several machines, stop all
coordinators first, and copy their directories over those on their machines afterwards. Pull requests that are still queued are cancelled instead of landed, and `mergeq submit` works again.
The coordinators return to the git credentials from before the connection, so replace those if they have been revoked.

It then undoes what `mergeq connect` recorded in `code-host-changes.json`, even if that command failed. On Gitea, the token must write `repository` and `issue`.
Shadow mode records nothing, and needs no token.

| Setting | Result |
| --- | --- |
| Labels, webhooks and rulesets that it created, and the branch `mergeq/fence` | Deleted. A ruleset whose rules or branches were edited since stays, and is listed as `MISSING` |
| Gitea's branch protection | Restored, or deleted if the command created it. If somebody has edited those fields since, it stays and is listed as `MISSING` |
| The account's permission, and manual merges, on Gitea | Restored. A permission that was edited since a `connect` of release 0.5 stays, and is listed as `MISSING` |
| The App's webhook URL on GitHub; anything from a release before 0.4 | Listed as `MISSING`, for you to undo |
| Open runs on your team's CI | Keep their slots and branches. Let them end, run `mergeq ci release`, and delete the branches |
| Landed commits, statuses, comments, the account or App, and the cluster's merge method | Stay |

The exit status is 1 if anything is `MISSING`, or `UNKNOWN` because a request failed. Run the command again to repeat those requests.
