# A replica without a fence passed for another repository (narrowed)

A model listed this as a limit of [rollbacks](../remote-rollback.md). The git server fails over to a replica from before the first landing, and a new leader has never fetched the lost tip. Landing stopped with "another repository", and the lost changes stayed confirmed.

**Cause.** Only the recorded tip and the fence could identify the repository.

**Fix.** A commit from which one of the last 10,000 landed changes has branched identifies it too. The rollback then opens as usual, and both decisions work.

**What remains.** A rollback that loses only a direct push, before the fence has followed that push, leaves exactly the refs of a force-push. It loses no landed change.

**Cost.** None outside this case.

**Test.** `RemoteRollbackTest.newLeaderNamesTheChangesThatAReplicaWithoutAFenceLacks`.
