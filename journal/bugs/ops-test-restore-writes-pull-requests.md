# A restored copy dequeued the real pull requests

Found by a model, as tester, on Gitea. A backup was restored into a copy of the cluster's directory whose `repository.url` named a copy of the repository. A cancellation there
removed the real pull request's label.

**Cause.** Only the closing of a landed pull request [compared the two repositories](ops-backup-test-closes-real-pull-request.md). Every other write trusted the configuration.

**Fix.** `FenceGate` is in front of the reconciler, the check before landing, and the job scheduler, which are all that write to the host or launch jobs. It opens when this epoch has
recorded the fence, and the host's API shows the same fence as the remote. It closes when another cluster takes the fence, which it reads every 10 s.

| Option, compared by reasoning | Result |
| --- | --- |
| Compare the URLs | SSH and aliases give one repository many |
| A wrapper of `CodeHost` that refuses each write | Each new method could miss it, and the reconciler would still admit and cancel changes |
| Compare only the fence's owner | It misses a copy of the data directory, which has the same lineage, epoch and fence as the original |
| Push a new fence in every term | It covers that copy, but a frozen remote would then stop all statuses after a failover |
| Push one only if the URL is not the host's own: chosen | The host's own URL cannot name a copy |
| Ask the API before every write | It doubles the requests, and an outage of the API's one route would stop all |

A connected cluster that has never landed has no fence, so it now pushes one at its start. It thereby replaces another cluster at once, and not at its first landing. It does
so only until its gate has first opened, or two new clusters would take the fence from each other in turn.

**Tests.** `FenceGateTest`, `FencedNodeTest.clusterOnACopyOfTheRepositoryOnlyReadsTheHostsFenceAndLaunchesNoJob`, and the reads of a ref in `GiteaClientIT` and `GitHubClientIT`.
The script passes.

**Cost.** The leader of a cluster with a code host or a launcher lists the remote's refs every 10 s. A new leader writes and launches nothing until the remote and the host's API have answered once.

**What remains.** A replaced cluster can write for up to 10 s, or while it cannot read the remote. Without a code host, nothing shows that a repository is a copy, so such a cluster launches jobs.
