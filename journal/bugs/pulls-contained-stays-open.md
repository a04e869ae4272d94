# A pull request that landed as part of another one stayed open

A model found it as a tester, on Gitea 1.25.5. It waited for the containing one, and then got a failure, a comment and no merge.

**Cause.** The reconciler published every `empty_diff` as a failure.

**Fix.** If the attempt is empty and a landed pull request has its head, the reconciler completes it with that landing. If the containing one was
accepted during the submission and is still pending, the pull request waits for it, and keeps its label.

**Rejected.** Completing it without a submission. If a squashed landing was reverted, the submission lands the commits again.
The queue therefore still lists the attempt as `empty_diff`. A landing before the latest 1,000 verdicts is not found, and the failure then says that the commits have landed.

A model's review found a regression in the first version. A reverted merge commit, or a containing branch that undoes the edits, also gives an empty attempt, and the pull request showed as landed.
Its edits must now be on the mainline, or the whole landing if that rewrote their lines. Otherwise it fails as before.

**Tests.** `ContainedEditsTest`, `ReconcilerTest.pullRequestThatLandedAsPartOfAnotherIsMarkedMergedWhicheverReplyIsLost` and the three after it.
