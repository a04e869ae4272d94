# The fence named no cluster

Found by a model, as tester. A surviving cluster landed a change that its restored successor had cancelled. With a wrong URL, a cluster landed in a repository because another cluster's fence was there.

**Fix.** An intent's id now ends with the cluster's lineage and epoch. Every release writes that id into the fence's message, so the format is unchanged and older coordinators can finish such intents. A restored cluster keeps the lineage of its backup. `FenceGuard` claims the fence at the start of an epoch, and refuses a later epoch's fence and another lineage's. A fence without an owner is accepted, which covers earlier releases and the operator's override. A queue that has never landed may take another lineage's fence on the same history, since users delete a cluster and create a new one.

**Test.** `FenceGuardTest`.

**Cost.** Each landing reads the fence's message, and each direct push lists the remote's refs once more. Two clusters can no longer land in one repository. The claim follows the first election, so a predecessor can land until then, or for as long as the successor cannot reach the remote. A predecessor on release 0.4 ignores the owner.

## Before the claim

A cluster that reaches neither its predecessor nor the remote cannot stop that predecessor, so no fix exists for those landings. It can avoid a promise that they would break: `CancellationCheck` refuses to cancel an
inherited change until this epoch owns the fence and has recorded the mainline. `FenceGuardTest.inheritedChangeIsCancelledOnlyAfterTheClaim` covers it. Such cancellations get status 503 while the remote is unreachable.
My first version took every change in a pause for inherited, which two second readers found.
