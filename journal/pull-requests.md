# Taking pull requests from a code host

## The problem

On Gitea, `submit --ref refs/pull/N/head` landed closed, rejected and release-branch pull requests, and left landed ones open. The
queue's pushes skip the host's rules, and neither Gitea nor GitHub repeats a lost webhook.

## Decisions

The rejected options in this table were reasoned about, not built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What drives the queue? | A reconciler that compares the current pull request with the queue. Webhooks only schedule a read | A handler per event needs ordering and redelivery, which neither host gives |
| Where is its state? | In the change: the id `pr-N-ATTEMPT`, and the id of the label event in the payload | A replicated table needs new commands. Without the event id, a new leader cannot tell a failed attempt's label from a retry |
| What makes it safe? | Reading each pull request again before the intent | Trusting webhooks lands a withdrawn approval after one loss. The cost is that nothing lands while the API is down |
| Default commit | A merge commit | GitHub cannot show a pushed squash as merged |
| GitHub reads | GraphQL, 25 pull requests a query, every 3 s | REST allows 4 requests per pull request at peak, which one read uses up |
| Gitea account | A repository administrator | A writer was built first. It cannot see the allowlist for approvals or the rule for review requests |

## What failed

- Webhooks were filtered by the labels in their payload. After `PUT /labels`, Gitea lists the old labels, so nothing was queued until the next
  poll. A test with a poll interval of an hour found it.
- A batch of GitHub submissions fetched at once. In `GitHubIT`, the test server refused 28 git reads for exceeding 15 a second. With 2 submissions
  a second it refused 3, and with 1 a second it refused 0, 0 and 1 in three runs. Workers and coordinators fetched independently,
  and nothing bounded their sum. A run of 651 pull requests had 45 refusals, and no verdict was affected. See "Git reads" below.
- The client allowed 72 writes in any minute. In that run, 12 writes were refused for exceeding 80, at about the time of a leader kill: a new leader
  starts with an empty window. The window is now 6 writes in 5 s. Only `GitHubIT` has been run since.
- Opening 19 pull requests at once made one of the test's own requests to Gitea time out, probably on SQLite's write lock. The fixture now opens them one at a time.

## Git reads

Each node now has a share of GitHub's 15 reads a second. Only the chosen option was built.

| Option | Assessment |
| --- | --- |
| Space the starts of git processes | On a busy machine, processes that start apart can reach the server together |
| Hold a permit until one second after the process ends | Chosen. It bounds arrivals whatever the scheduling, but a slow fetch lowers the rate |
| Permits from the leader | It would also bound more than 7 workers, and CI jobs, but needs a new message and a round trip for each fetch |

## A pull request that cannot be read

The check before landing read all landable pull requests together, so one failure blocked them all. On GitHub it also failed the reconciler's
batch of 25. A failed batch is now bisected if the repository itself can be read. The lander then skips the isolated pull request, because each retry
could take the 20 s timeout, and the reconciler retries it with backoff. Isolation stops at 16 pull requests, since each retry costs a GraphQL point.

## Delays

All runs shared 32 cores with other work. At a mean load of 75, without faults, label to queued took 1.3 s at p50 and 7.4 s at p99, and passed build to shown
as merged 3.7 s and 25.5 s. The goals for p99 are 3 s and 10 s. In a later run Gitea's own log showed pushes of 0.7 s at p50 and up to 11.6 s, and reads of one pull
request of 50 ms and up to 5 s, so the machine's load probably explains the tails. After the first run, the test Gitea got an in-memory webhook queue, on the guess that its default
queue is polled slowly while idle. That gain has not been measured.

Reading the code then showed three waits of mergeq's own. The requests for one pull request ran in sequence, the check before landing read pull requests
one at a time, and the status was written before the merge. These now overlap or are reordered, and 8 threads read instead of 4. Each row is one run of
`--fault-interval-s 0 --scenarios 150`. The loads differ too much to attribute a gain to the changes, together or alone.

| Code | Load on 32 cores | Label to queued, p50 and p99 | Passed build to shown as merged, p50 and p99 |
| --- | --- | --- | --- |
| Before | About 125 | 4.5 s, 10.0 s | 26.3 s, 42.8 s |
| After | Mean 57, peak about 100 | 0.5 s, 2.7 s | 2.8 s, 14.4 s |
| After | Mean 56, peak 99 | 0.7 s, 3.6 s | 2.9 s, 16.7 s |

In a 25 s sample of processes at a load of 50, the leader's 7 pushes took 0.75 s on average, its fetches 0.04 s and its ref listings 0.02 s. Removing one of a
landing's three git reads would therefore gain little. The cause of the tail was not isolated, and no run on a quiet machine exists.

Release 0.4 had a p99 of 6.3 s in one early run, and of 10.9, 13.3 and 23.5 s in three later ones on a busier machine. Gitea's request log of the last shows pushes of 0.8 s
at p50 and up to 6.8 s. The engineers' pushes took as long, and every kind of write had a tail of seconds, so the tail is in Gitea. Whether the more frequent statuses
(3 per landed pull request) lengthen it was not isolated.

## Exact rules and limits in release 0.6

### Landing a pull request

- It is open, is not a draft, and targets a branch with a queue or is part of a stack.
- Its latest commit has the approvals and passed checks that this branch requires. From a fork, it needs at least one approval.
- No reviewer has requested changes, and the other rules of this branch are met. On Gitea, it depends on no open issue.
- The user who added the label has write permission.
- From a fork, the fork has the Git LFS objects of all its commits, and the queue's account can read them. mergeq copies them to the repository.

The status named `mergeq` says what is missing, or what the queue is doing and when the pull request should land. It links to the change on the
web page. The first attempt of pull request 7 is the change `pr-7-1`, so `mergeq explain pr-7-1` and `mergeq logs pr-7-1` work too.
While the status says that it waits for the analysis of its targets, it has no change yet, and later pull requests may pass it.
In a further repository of the cluster, its name comes first, as in `tools-pr-7-1`.

| Event | Result |
| --- | --- |
| Its build passes | It lands with the commit message that the merge button proposed when it was queued, and shows as merged. Its branch is deleted if the repository is set to do so, and the branch is unprotected, has no further commit and is used by no other open pull request |
| It fails to build or to merge | A comment gives the reason, the failed tests, the failing lines and any pull request with which its builds suggest a conflict, and links to the log. If your team's CI has built it, the comment links to that run instead of quoting it. In a public repository it gives only files of the repository and line numbers, because logs and the output of hooks are not public. The label is removed; add it again after your fix |
| You push, close it, or remove the label; or it loses an approval or a passed check | It leaves the queue. If it still has the label, it enters again at the end once it qualifies |
| You change its base to another queue's branch | It leaves the queue, and enters the other once it has been approved against that branch |
| Somebody merges it with the host's button, or pushes it directly | It counts as landed, and its children continue. A squash or rebase counts only if its diff is exactly the queued one. A child that is pushed directly can show as closed instead of merged |
| You, the user who added the label or an administrator runs `mergeq cancel` | It leaves the queue, and the label is removed |

The queue checks these conditions again just before it pushes. If you push right after that check, only the reviewed commit lands, and the pull request stays open with a comment that says so.
If it has been marked as merged meanwhile, your commits stay on its branch.

### Urgent pull requests

An administrator of the repository can add the label `mergeq-urgent` as well, which makes the change urgent until
that label is removed. Its target analysis goes first too. Urgency survives a push, whether it came from the label or from `mergeq urgent`.

### Low priority

With the label `mergeq-low` as well, the change has low priority. Adding or removing that label on a queued pull request queues it again at the end,
unless another one is queued on top of it.

### mergeq connect

`mergeq connect gitea|github --data-dir DIR` checks the repository, configures what is missing, writes the
coordinators' configuration, and restarts those on this machine. If a requirement stays `MISSING` or `UNKNOWN`,
it exits with status 1 and leaves the cluster unchanged. It protects branches last, and only if all else is satisfied. Run it again to change a connection; omitted options keep their values.

Pull requests land as merge commits unless you pass `--merge-method squash`. To sign commits, pass `--signing-key FILE` and `--committer 'NAME <ADDRESS>'`;
one account on the host must have both that address and the verified SSH key.

For a cluster on several machines, first wait until the queue is empty, because pending branches are cancelled. Run the command on the directory that
`mergeq cluster init` wrote. Then stop all coordinators, copy their directories over those on their machines, which keep their `data`, and start them. For a
new token, restart them one at a time instead.

With an HTTP repository URL, coordinators use the token or the App for git too. With an SSH URL, their key must belong to the queue's account on Gitea, or be a deploy key that bypasses the rulesets on GitHub.

The queue's fence becomes the branch `mergeq/fence`, because hosts can protect only branches. Git then permits no branch
`mergeq` or `mergeq/fence/NAME`, so the command asks you to delete such a branch, and reserves those names.
The fence's commits have `[skip ci]`. On Gitea with `--ci-account`, the fence stays the ref `refs/mergeq/fence`, because a CI such as Buildbot ignores that phrase. Gitea lets every writer push that ref.

### Branch rules

| Rule | Gitea | GitHub |
| --- | --- | --- |
| Approvals, requested changes, code owners, required checks | Applied | Applied. Required checks must be in a ruleset |
| Open dependencies, protected files | Applied | |
| Resolved conversations, approval of the last push | | Applied |
| An extra approval for unattributed changes | | Applied to each pull request of an App, unless GitHub reports it as approved |
| Who may merge or push | Lifted: every writer can queue. The command adds the queue's account to no existing merge allowlist; add it yourself to accept this | Lifted, once you let the App bypass the rule |
| An organization's repository policies | | Ignored, because they concern no branch |
| The branch must be up to date | Met, because every build includes the latest mainline | The same |
| Allowed merge methods | Must include the queue's | The same |
| Signed commits | Needs `--signing-key` | Needs `--signing-key` and `--merge-method squash` |
| Linear history | | Needs `--merge-method squash` |
| Any other rule | Stops the queue | Stops the queue. This includes required workflows, team reviews, deployments, code scanning, and rules for files and commit metadata |

To keep a required workflow, require its jobs as status checks. To keep a team review, name the team in `CODEOWNERS` and require code owners.

### Webhooks

Webhooks only make the queue react sooner, because it always reads the pull request itself, and again before landing. The one exception is the approval of an empty diff whose pushes Gitea did not record. Any coordinator accepts them on
`POST /webhooks/code-host`. `--public-url` sets one address for them and for links, such as a load balancer's, which must keep the query string.

Without a load balancer, repeat `mergeq connect` after you add, remove or replace a coordinator, so that each has a webhook, and update the OAuth application's redirect URIs.
If the public URL was a removed coordinator's, the others use that of the first remaining one after their next restart.

The host must trust the certificate at that URL. For a private or loopback address, Gitea also needs `ALLOWED_HOST_LIST = private,loopback` in the `[webhook]` section of its `app.ini`.

Without a webhook, the queue notices a label, review or push at its next poll, and new branch rules or permissions within six polls. It rereads the checks of a waiting
pull request less often the longer that has waited. A check that fails on a queued pull request may go unnoticed until just before landing.

A status shows every pause, hold and outage. To save requests, it stops distinguishing building from waiting after four updates.

### Outages

While the host's API is down or limits the queue's rate, builds continue but nothing lands, and `mergeq status` shows the error. The queue catches up afterwards.
If the host fails to return some pull requests, only those changes and their dependents wait, and `mergeq status` shows the problem `pull_request_stuck`. If it refuses a comment, as on a locked
conversation, mergeq omits the comment and continues.

### Gitea

The queue's account must be an administrator of the repository, because Gitea hides parts of the branch protection from writers. mergeq counts the reviews
that Gitea calls official, and applies *Block merge on official review requests*, on which code owners rely. With that setting, a requested user who has approved
must approve the latest diff, unless that user has lost access, or the request is renewed and then removed. A request that Gitea does not call official, as for a team from `CODEOWNERS`, blocks neither its merge button nor the queue.

If a team may write pull requests or issues but not code, Gitea does not report who can write. The queue's account must then be able to list the teams that may write code:
add it to them, and give its token the scope `read:organization`. `mergeq connect` names these teams.

A request for changes holds until its reviewer approves or it is dismissed, even after a new request for that review.
A required check in the state `warning` has failed, although the merge button of Gitea 1.25.5 accepts it. Jenkins reports failed tests that way.

Give the queue's account read access to the repositories on whose issues pull requests depend. Without it, such a pull request also waits for the issues that depend on it.

For a pull request that was pushed to `refs/for/BRANCH`, the API omits the topic, so the commit message names `refs/pull/N/head` instead.

If only teams may approve on the queue's branch, they must approve a stacked pull request after its parent has landed.

### GitHub

| Setting | Value |
| --- | --- |
| Read and write permissions | Contents, Pull requests, Checks, Workflows |
| Read permissions | Commit statuses, Administration, Actions. If `CODEOWNERS` names teams, also the organization's Members |
| Events | Pull request, Pull request review, Check run, Status |
| To build on Actions | Write permission for Actions, and the event Workflow run |

```sh
mergeq connect github --data-dir DIR --app-id 12345 --app-private-key app.pem --admin-token-file admin-token --public-url https://mergeq.example.com
```

The command creates rulesets under which only the App updates the default branch and the fence. Add the App to the bypass list of your existing rulesets and classic branch protection yourself.
No App can bypass the required checks of classic protection, so move those to a ruleset. The same holds for a classic pattern that covers `mergeq/fence`.

- To stay within GitHub's limits, the queue pushes at most every 11 s, and under load updates estimates less often. Beyond 400 failures an hour, it writes no comments.
  It sends at most six writes in 5 s, so a large backlog delays statuses and labels. The pull request that has waited longest is updated first.
- The repositories of one owner share those limits on writes, and read one batch of pull requests every 3 s in turn. Each is polled at most every 6 s times the number of the others.
  The 11 s between pushes apply to each queue, so several busy branches of one repository can exceed GitHub's recommendation.
- GitHub recommends at most 15 git reads a second. The command divides those among the nodes with `build.max_reads_per_second`. With more than 7 workers or CI jobs,
  a burst can exceed the limit, so point `build.repository_url` at a mirror for a large build farm. While the mirror lags, changes wait.
- An edit of the branch rules or of a user's permission takes up to a minute to apply.
- A squashed pull request shows as closed, because GitHub cannot mark it as merged. Its check names the landed commit. After a revert, reopen it to land it again.
- GitHub recommends at most 1 merge a minute and 1,000 open pull requests per branch. A busy queue exceeds the first.
- An App may add the label, unless it is public and lacks write permission for Contents.
- GitHub refuses a new base for a member of one of its native stacks, so mergeq dissolves that stack when the parent has landed.
- All jobs with a required name must pass, in the latest run of each workflow, on the head commit and on GitHub's test merge commit. A skipped job replaces no earlier result.
- mergeq reads `CODEOWNERS` from the queue's branch. For each modified file, one of its owners must have approved the latest diff. An owner that it cannot match with a reviewer,
  such as an email address, counts only if GitHub reports the pull request as approved and every approval is of the latest commit.
- A branch counts as protected under classic protection, or a rule for deletions, updates, pull requests, a merge queue, checks, workflows, deployments or code scanning.
- A pull request with over 100 checks, reviews or events takes further queries, so the queue then reads less often.

### Disconnecting

| Setting | Result |
| --- | --- |
| Labels, webhooks and rulesets that it created, and the branch `mergeq/fence` | Deleted. A ruleset whose rules or branches were edited since stays, and is listed as `MISSING` |
| Gitea's branch protection | Restored, or deleted if the command created it. If somebody has edited those fields since, it stays and is listed as `MISSING` |
| The account's permission, and manual merges, on Gitea | Restored. A permission that was edited since a `connect` of release 0.5 stays, and is listed as `MISSING` |
| The App's webhook URL on GitHub; anything from a release before 0.4 | Listed as `MISSING`, for you to undo |
