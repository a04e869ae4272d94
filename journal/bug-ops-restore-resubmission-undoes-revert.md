# After a restore, a repeated stack landed its reverted parent again

A model, as tester, found it. After the backup, a parent lands and is reverted, and its child fails. After the restore both are submitted again.

**Cause.** A [reverted landing of which the queue has no record](bug-ops-restore-resubmission-undoes-later-change.md) does not land again.
Any final change with its id counted as a record: the failure of the repeated parent, or a parent that the restored queue had marked as landed.

**Fix.** Only a landing with a build counts, which the queue itself has pushed.

**Limit.** If the parent landed before the backup, the repeated child cannot be told from an author's request to land both. The manual
now says not to repeat changes that failed.

**Test.** `RestoredQueueTest.repeatedSubmissionsOfStackDoNotUndoRevertOfParent`.

**Still open.** If the parent landed before the backup and was reverted after it, repeating a child that had failed lands the parent again. The manual says not to repeat failed changes. No test shows it.
