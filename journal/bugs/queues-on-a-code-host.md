# Wrong answers with several queues

Found by a model, as tester, on Gitea. Each fix has a test that fails without it.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A child that was queued for `main` landed on a release branch | A child targets a branch, and the first pull request of that branch to land moved all children | `StackDestinations`: if the branch has pull requests for several queues, only a child that is already pending follows | `PullRequestRouterTest` |
| An unapproved pull request showed "Landed" | Any landed change suppressed later statuses on its commit | Only a pending change, of any queue, suppresses those of an open pull request. Verdicts name their branch | `PullRequestRouterTest` |
| "Polls of the code host fail" in every queue | Status 404 for the rules of one deleted branch aborted the sweep | That branch has no version of its rules | `PullRequestRouterTest` |
| A pattern's pause applied to nothing | Another pattern had its branches | The core rejects overlapping patterns. `queue add` names the branches that keep their own queue | `PatternQueuesTest`, `QueuesIT` |
| `queue set` on a pattern erased its queues' build commands | The command replaced all settings | It lists the settings that the queues keep | `QueueRoutesTest` |
| A restore blamed another cluster | A queue that was added again after the backup has another lineage | Every lineage of an earlier epoch of the own cluster yields, unless its queue exists | `FencedQueuesTest` |

**Rejected.**

- Counting only the parent's open pull requests as ambiguous: a waiting child would follow the last parent to land instead of the first. The latest 1,000 verdicts of each queue count too.
- Counting every open pull request: an unlabelled backport then kept an ordinary child out of `main`. It now counts only against the other branches.
- A status with one name per branch: the readers, the webhook filter and the branch rules all recognize the one name `mergeq`.
- Passing only the changed values of a pattern on to its queues: naming the value that the pattern already has must still set it in each queue.
- Letting the narrower pattern win: `release/*` and `*-lts` have no order, and a queue with pending changes would have to change its name.
