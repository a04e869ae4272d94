# A reverted pull request that was reopened was closed again as landed

A model found it as a tester, against a mock of GitHub, where a squashed pull request shows as closed.

**Cause.** The reconciler completed every open pull request whose head had once landed.

**Fix.** After a reopening, it leaves the pull request open, and submits it again if it has the label. If its landing was not reverted, that attempt is empty and
[inherits the landing](pulls-contained-stays-open.md). **Test:** `ReconcilerTest.reopenedPullRequestIsSubmittedAgainBecauseItsLandingMayBeReverted`.
