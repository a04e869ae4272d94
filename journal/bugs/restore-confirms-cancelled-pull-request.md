# A cancelled pull request confirmed itself after a restore (narrowed)

A model listed this as a [limit](k19-restore-forgets-cancellations.md).

**Cause.** The label is the only record of a cancellation that outlasts the cluster, and the cancellation was reported as done before the label's removal.

**Fix.** The answer has `label_pending` until the coordinator has read the pull request without that label. `mergeq cancel` repeats the request for up to 5 s, and otherwise says that the cancellation is incomplete, with the remedy. So a cancellation that it reports as complete survives a restore.

| Option | Why not |
| --- | --- |
| Answer with status 503 until the label is gone | It would also protect old clients and the page, but ending a change must not need the host |
| Wait in the route | A client's first attempt times out after 0.8 s, and the wait would hold a write permit |
| Confirm no pull request automatically | It closes the case, but every restore would then need a decision on each pull request, which the manual of 0.6 rules out |

**What remains.** After an incomplete cancellation, the restored cluster has the same backup and sees the same host as without it, so it cannot tell. The page does not show the field. A pull request also confirms itself if its landing was not reported to the host, and was then force-pushed away and pruned.

**Cost.** `mergeq cancel` of a pull request takes at least 0.3 s longer, and reads it a few times.

**Test.** `ReconcilerTest.cancellationIsIncompleteUntilTheHostShowsThePullRequestWithoutItsLabel`.
