# A repeated submission undid a later change

A model, as tester, found it. After a restore, a change landed again although a later one had removed its content.

**Cause.** A reverted branch lands again when it is submitted, and the restore procedure submits everything again.

**Fix.** If the queue has no record of the landing, the branch fails as `empty_diff`, and a longer one is refused. To land such content again, its author must cherry-pick it.

**Test.** `RestoredQueueTest.repeatedSubmissionDoesNotUndoLaterRevert`.
