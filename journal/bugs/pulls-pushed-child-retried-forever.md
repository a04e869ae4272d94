# A directly pushed stack child was never completed on Gitea

A model suspected it from the code. A queued child was pushed to the default branch together with its parent and a further commit.
On Gitea 1.25.5 it stayed open, and the leader repeated a refused request at every poll.

**Cause.** It still targeted its parent's branch. Gitea refuses a manual merge whose commit the base lacks, and with status 500 a new base that already has the head.

**Fix.** The completion first tries the new base. If the pull request still targets another branch, it is closed, and its status names the landed commit. The parent's branch is then kept.

A labelled child that had never been queued met the same status 500, also for ever. That status is now a refusal if the mainline has the head, so the child loses its label, and its status says why.

**Tests.** `ReconcilerTest.unqueuedChildThatCannotBeRetargetedLosesItsLabelOnlyIfItIsOnTheMainline`, `ReconcilerTest.childThatWasPushedDirectlyIsRetargetedIfPossibleAndEnded`, `GiteaClientIT.landedPullRequestThatStillTargetsItsParentIsClosed`.
