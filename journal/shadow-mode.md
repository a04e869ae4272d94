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
