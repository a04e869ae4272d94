# A pull request that an administrator merged was cancelled

A model found it as a tester, on Gitea 1.25.5.

**Cause.** The reconciler withdrew it as closed before the lander had inspected the mainline.

**Fix.** A closed pull request is withdrawn only once the queue has recorded the tip of a fresh fetch. Any other withdrawal waits for that once after a coordinator's start, which covers a restore. A squash by the host's button is not recognized as a landing. **Test:** `ReconcilerTest.closedPullRequestIsCancelledOnlyAfterTheMainlineWasInspected`.

**Cost.** One fetch for each closed pull request. While git is down, its change stays pending, but cannot land.
