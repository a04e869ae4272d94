# The status of a waiting pull request outlives its label

**Open.** A labelled pull request that has no change yet shows `Not queued yet: REASON`. If its label is removed, or it is closed, while no coordinator leads, it keeps that status
until its next webhook or label. Nothing lands wrongly. This was seen on Gitea with a killed coordinator; with a running one, the status becomes `Not queued: the label was removed`.

**Cause.** Only the leader's memory holds such a pull request. A new leader reads those that are labelled, and those that have a change.

**Fix, not built.** A new leader could also read the most recently updated pull requests. That needs a further listing on each host, and its reads must not delay new labels after a failover.

**Test.** `HostPollerTest.newLeaderStillMissesAWaitingPullRequestThatLostItsLabel` asserts that the bug still shows.
