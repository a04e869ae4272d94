# A pruned commit stopped landing after a restore

A model, as tester, found it. The lander reported `not our ref` for ever.

**Cause.** Verifying a trailer needed the change's commit, whose pin had been deleted.

**Fix.** The list of commits needs no fetch, and the id of an older landing is trusted if its commit is gone. A pending change whose commit is gone fails alone. The [rules for landed content](../landed-content.md) have the account and the cost.

**Test.** `RestoredQueueTest.recognizesChangeThatLandedAfterBackup` and `failsOnlyChangeWhoseCommitWasPruned`.
