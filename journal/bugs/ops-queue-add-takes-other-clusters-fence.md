# A second cluster took the fence of a running one

Found by a model, as tester. `queue add` with production's URL landed a staging cluster's branch on production's mainline, and stopped production.

**Cause.** Every queue that had never landed could take a foreign fence, so that users could delete a cluster and create another.

**Fix.** That exception is deleted, also for the default queue: a deleted cluster and a running one leave the same fence. `queue add` refuses a branch, or a pattern with a branch, that has a foreign fence. A queue that gets past that, such as a pattern's later one, reports it and lands nothing. An operator decides by pushing any commit to the ref, as the manual has always said, so no option was added.

The ref of a branch's fence depends on the code host and on whether the branch was the default one. Two clusters could therefore land on one branch without meeting. `ForeignFences` reads all four possible refs, in `queue add` and before a queue's first push.

**Cost.** A cluster that replaces a deleted one needs one `git push`, which `status` names. One or two more listings before the first landing. A cluster that has never pushed a fence cannot be detected.

**Tests.** `FenceGuardTest.newClusterReplacesAnotherOneOnlyAfterAnOperatorsPush`, which replaces the test of the exception, and `QueueSupervisorTest.refusesQueueOfAnotherClustersBranchUntilAnOperatorPushesItsFence`.
