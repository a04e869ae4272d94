# After a restore, a repeated stack landed its reverted parent again

A model, as tester, found it. After the backup, a parent lands and is reverted, and its child fails. After the restore both are submitted again.

**Cause.** A [reverted landing of which the queue has no record](ops-restore-resubmission-undoes-later-change.md) does not land again.
Any final change with its id counted as a record: the failure of the repeated parent, or a parent that the restored queue had marked as landed.

**Fix.** Only a landing with a build counts, which the queue itself has pushed.

**Test.** `RestoredQueueTest.repeatedSubmissionsOfStackDoNotUndoRevertOfParent`.

## A parent that landed before the backup

If only the revert followed the backup, the repeated child looked like an author's request to land both.

**Fix.** Until a restored queue has taken the fence and caught up with the mainline, it lists the new commits [on the remote](git-removed-direct-push-lands-again.md),
below `refs/mergeq/unseen/`. A branch does not undo a revert among them: it is refused, or fails as `empty_diff`. Commit times would not do, because they are not the times of pushes.
Refusing every landing of an earlier epoch would also refuse branches whose revert the queue has seen.

**Cost.** One push per restore or recovery. Content whose revert is listed needs a cherry-pick to land again.

**Test.** `RestoredQueueTest.repeatedChildUndoesOnlyRevertThatQueueHasSeen`.
