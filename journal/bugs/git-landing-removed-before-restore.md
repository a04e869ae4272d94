# A landing landed again if a force-push removed it before a restore

A model listed this case while it fixed [the related ones](git-removed-direct-push-lands-again.md). A change lands after the backup, the cluster is lost, and a force-push removes the landing.
The restored queue landed the change again, from the backup or from a repeated submission.

**Cause.** Only a running cluster recorded a force-push, and the restored one knew only the backup's tip.

**Fix.** A force-push that removes any landing also removes the latest one, so its id suffices. The fence now names the mainline's tip in its message. Before a restored or recovered cluster takes the fence,
it fetches that commit and records what the mainline lacks of it. A submission that precedes the claim does the same.

| Option | Result |
| --- | --- |
| A permanent record with each landing | Not built. It also covers a pruned commit, but it grows without limit, and a hook that refuses it stops every landing |
| The tip in the intent's id | Not built. It needs no new format, but lengthens the fence's subject by 41 characters, and hooks may limit that |
| Fail every restored change if the tip is pruned | Not built. The restore's next step submits them again |

**What remains.** If the remote has pruned the removed commits by then, or the fence is one of release 0.4 or of an operator, nothing tells which changes had landed.
A restored change is therefore [held until somebody confirms it](k19-restore-forgets-cancellations.md).

**Cost.** Under rules version 4, an intent's id starts with `m`, and its fence has one more line. One fetch of the mainline per restore or recovery.

**Tests.** `RestoredQueueTest.refusesBranchOfLandingThatWasRemovedWhileNoClusterRan`, `failsRestoredChangeWhoseLandingWasRemovedWhileNoClusterRan` and `holdsRestoredChangeWhoseRemovedLandingWasPruned`.
