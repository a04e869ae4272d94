# A restore landed a change twice

A model, as tester, found it. A function was defined twice, under two commits with one change id. `cluster recover` had the same effect.

**Cause.** A trailer was believed only if merging the change onto its own landing changed nothing.

**Fix.** Each landed commit lists its commits (rule 1). The [rules for landed content](../landed-content.md) have the account and the cost.

**Test.** `RestoredQueueTest.recognizesChangeThatLandedAfterBackup` and `doesNotLandForgottenBranchAgain`.
