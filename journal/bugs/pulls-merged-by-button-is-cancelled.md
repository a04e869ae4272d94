# A pull request that an administrator merged was cancelled

A model found it as a tester, on Gitea 1.25.5.

**Cause.** The reconciler withdrew it as closed before the lander had inspected the mainline.

**Fix.** A closed pull request is withdrawn only once the queue has recorded the tip of a fresh fetch. Any other withdrawal waits for that once after a coordinator's start, which covers a restore. **Test:** `ReconcilerTest.closedPullRequestIsCancelledOnlyAfterTheMainlineWasInspected`.

**Cost.** One fetch for each closed pull request. While git is down, its change stays pending, but cannot land.

## A squash or a rebase

The first fix recognized only commits that reach the head. `HostMergeRecognizer` now also takes a direct commit, or a sequence as long as the pull request, for its landing if merging the change
onto the commit before gives the same tree, and the tip still has that content. The digest of the modified paths selects the candidates, so an unrelated push costs no merge.
Such a commit has no trailer, so the check before a child's push takes the commits of its landed ancestors from the queue's history.

The host's `merged` flag and merge commit were the other option. The lander usually records the push before the reconciler reads them, and marking a change landed afterwards would need a new command.

A squash whose lines are edited again before the queue's next fetch still counts as closed. **Test:** `HostMergeTest`.

A model's review found two regressions of the first version on Gitea. A cherry-pick of a stack child counted as its landing while the parent was pending, so a grandchild landed without that parent.
A change now counts only after its parent's landing. And after any force-push, a branch with the commits of a squashed pull request was refused as restoring a removed landing. That check now skips a landing that the mainline reaches.
