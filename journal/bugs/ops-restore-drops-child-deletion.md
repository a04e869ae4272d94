# A child lost its deletion after a restore

A model, as tester, found it. Its parent had landed after the backup, and the child landed without deleting the parent's file.

**Cause.** Only the queue's history knew the commits of a landed change.

**Fix.** Each landed commit lists its commits (rule 1). The [rules for landed content](../landed-content.md) have the account and the cost.

**Test.** `RestoredQueueTest.keepsDeletionOfChild`.
