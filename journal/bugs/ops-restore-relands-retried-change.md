# A restored change landed again what had landed under another id

Found by a model, as tester. A change was pending in a backup and then failed. Its branch landed under a new id, and was reverted or removed by a force-push. The restored queue landed the first change.

**Cause.** The two guards of a restored change found its landing by the change id.

**Fix.** Both now use the commits, as the guard of a submission does. Before its push, a change fails if one of its own commits is listed by a reverted landing (`OwnDiffCheck`) or a removed one (`RemovedLandingCheck`)
of which the queue has no record. That covers a second attempt, a superseding change and a stack child that landed with its parent's commits.

Marking such a change as landed was not built: after a rewrite of the whole history, an old landing would pass for that of a branch which repeats it on purpose.

The tester also showed a restored change whose own commit had been pushed directly and then removed (`ops-restore-relands-removed-commits`). It now fails too. The same branch is accepted after an accidental push,
and the records have no time, so the payload's new field `repeats_removed_commit` says whether the removal preceded the submission.

**Tests.** `RestoredQueueTest.failsRestoredChangeWhoseCommitsLandedUnderAnotherId` and `landsRemovedDirectPushOnlyIfItWasSubmittedAfterItsRemoval`.
