# Pull requests of several branches and repositories

## Problem

The reconciler knew one branch, and held up to 46 threads for it on Gitea: 32 for actions, 8 readers, 4 pollers, and one each for the role and the git credentials. One per queue would also list a repository's
labelled pull requests once for each branch, and each copy would assume all of GitHub's allowance. The designs below were weighed by reading; only the chosen ones were built.

## Routing

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who reads | One loop for each repository, and one `Reconciler` for each queue | A loop for each queue: a retargeted pull request has no owner, or two |
| Ids | Attempts are numbered across a repository's queues, so two leaders that see different bases submit the same id, and only one wins | The queue's name in the id: both would win, and one pull request would land on two branches |
| Two repositories with one name | An id that another repository has taken is skipped | A hash in every id, which nobody could type |
| Whose rules a read applies | Those of the queue in which the pull request was last. A labelled one that belongs elsewhere is read again, once | Rules chosen inside the client, which cannot know a stacked pull request's destination |
| A child whose base is queued for two branches | It waits, and the status says why | Guessing the default branch |
| The label for low priority on a queued change | A new attempt, unless it has a child, which would fail | A control that changes a pending change's priority, for a rare case |

An approval counts only if it was given against the queue's branch. That rule existed for stacks, and covers a retargeting between queues unchanged.

One trap: a release branch can be the head of a pull request into the default branch. After that merge, the old code would delete it and retarget its pull requests, unless it was protected. A queue's branch is now exempt.

## Webhooks

Trying every repository's secret would let an anonymous request cost 200 signatures of 1 MiB. The URL already had a digest of the secret, so that selects one. A GitHub App has a single webhook, so its
repositories share the secret, and the event's name decides among them.

## Idle cost

The loop's steps run on the shared threads. The queue is polled only while it has a pull request, and after an event. Measured on Gitea with 12 idle further repositories, over 4 minutes, in requests a minute for each:

| | API | Git |
| --- | --- | --- |
| The cluster's own repository, whose polls are unchanged | 10 | 0.5 to 1 |
| Polls back off to 1 minute, no sweep without a pull request, a listing every 2 minutes | 1 | 1 |
| Polls back off to 2 minutes, a listing every 4 | 0.5 | 0.5 |

The last row holds from about 5 minutes after an election, because each queue reads its fence a few more times until then. The coordinator had 87 threads in all.
The price is that without a webhook the first label after a quiet period takes up to 2 minutes.

## Rights

Asking for each of 200 repositories every 30 s would take 24,000 of a GitHub user's 5,000 requests an hour. One listing of the user's repositories takes a page for every 50. It omits a repository that the user
can read only as a site administrator, or that has been renamed, which errs on the side of refusal.
