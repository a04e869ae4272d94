# A force-push did not bind every queue of its repository

A model listed these as [limits](../force-pushes-across-branches.md). A commit that was removed from a release branch landed through another queue. A change that was already pending in another queue was not checked again (`force-push-skips-pending-in-other-queue`).

**Cause.** Only the default branch's records were shared, and only a submission read them.

**Fix.** Each record of another branch gets a copy below `refs/mergeq/removed-from-branches/`, so one listing finds them all without the pins. Submissions read them once any such queue has followed a force-push. `RemovedLandingCheck` reads them again before a push. It then also fetches the default branch, and so finds removals that its idle queue has not recorded, with the commits that their squashes list. Such a change waits for the record, and fails only then: a second reader, a model, showed that a rollback of the default branch looks the same. A commit removed from another branch than the default one is exempt while some queue's tip reaches it.

**Cost.** One fetch for each landing of a queue whose repository's default branch has another queue. One listing for each submission and landing after a force-push or a restore, and otherwise at most one a minute. Release 0.6 made no copies; a queue adds them when it next has work. A force-push of another branch than the default one binds the others only once its queue has seen it, which takes seconds while the repository has changes.

**Tests.** `RevertedContentTest`: `refusesCommitThatAForcePushRemovedFromAnotherQueuesBranch`, which was expected to fail, `failsPendingChangeWhoseSquashedCommitWasRemovedFromTheDefaultBranch`, `landsCommitThatWasRemovedFromOneBranchAndIsStillOnAnother`.
