# A replaced cluster kept landing in queues that the backup lacked

Found by a model, as tester. After `restore`, the old cluster showed "this cluster has been replaced" for its default queue, and landed on a release branch and in a further repository.

**Cause.** `restore` took only the fences of the backup's queues, and each queue of the old cluster consulted only its own fence.

**Fix.** Two independent measures:

- `restore` lists all fences in each repository of the backup, and takes those of its lineage that belong to no restored queue. This also stops a survivor on release 0.6.
- `ReplacementCheck` stops the pushes and closes the gates of all queues while any fence shows a later epoch. Every other queue reads the default queue's fence before each push, which covers repositories that the backup lacks and branches without a fence. The stop ends when an operator has given the fences back.

Replicating the stop was rejected: it needs a new command, and a new leader reads the default fence anyway.

**Cost.** Each landing of a further queue lists the cluster's own repository once; concurrent ones share a listing. It waits at most 2 s for that, because an outage of one repository must not stop the others. So a survivor that cannot reach its own repository can still land in a repository that the backup lacks.

**Tests.** `FencedQueuesTest`: `laterEpochOnOneFenceStopsThePushesOfTheOtherQueueUntilAnOperatorTakesItBack`, `restoreTakesTheFencesOfDeletedBranchesAndOfQueuesThatItsBackupLacks`.
