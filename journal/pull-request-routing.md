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

## Exact rules and limits in release 0.6

### Stacked pull requests

If the parent's branch has pull requests for several queues, such as a fix and its backport, a child that is already queued stays in its queue. Any other child keeps its base and waits,
even after those pull requests have landed. Change its base to the branch on which it should land. A backport that is open but not queued does not keep a child from following its parent to the default branch.

### Release branches

The command protects each branch that has a queue, and its fence, such as `mergeq/fence-release_2.1`. Repeat it after you create a release branch.
Until then that branch has only your own rules, which must let the queue push, and any writer can overwrite its fence. On GitHub each branch takes two of a repository's 75 rulesets.

### Further repositories

```sh
mergeq connect --data-dir DIR --repository https://git.example.com/acme/tools.git --admin-token-file admin-token
mergeq disconnect --data-dir DIR --repository https://git.example.com/acme/tools.git --admin-token-file admin-token
```

The first command configures the repository, writes its file in `repositories/` of each coordinator's directory, and adds the queue `tools`, or `--queue NAME`, for its default branch.
It restarts the coordinators only if the repository already had a queue without this connection. For a cluster on several machines, copy the directories, and then run the `queue add` that it prints.

- On the host of an earlier connection, the credentials, label, public URL and poll interval default to that connection's. The options for a CI and the merge method belong to each repository.
- For a private repository, pass `--worker-repository` a URL with a read-only token. On Gitea, the queue's account must be able to see the repository first.
- New credentials or a new webhook secret for the cluster's own repository also replace their copies in the other repositories' files.
- An idle further repository is polled every 2 minutes, or every 12 poll intervals if that is sooner, and more often for some minutes after a change. Without a webhook, a label can take that long.

A coordinator that lacks the file, or has no valid version of it, takes no change for the repository and decides none. While it leads, queued pull requests wait, and `mergeq status --queue NAME` names the cause.

The second command removes the repository's queues, which must have no pending change, and its file, and undoes its settings.
