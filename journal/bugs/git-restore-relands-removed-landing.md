# After a restore, a branch lands a commit that a force-push removed

A model that reviewed the [rules for landed content](../landed-content.md) found it. A change lands after a backup, a force-push removes
it, and the backup is restored. A branch that still contains the removed commit then lands its content again.

**Cause.** The branch was refused only if the queue's history named that commit.

**Fix.** After a restore or a recovery, `RemovedLandings` also refuses an own commit that has a change id and the queue's committer. A cherry-pick, which is the
remedy, has another committer.

**Cost.** Such a queue also refuses a branch that merges the landings of another repository's queue with the same committer. `git merge --squash`
gives the same content. The first version refused it in every queue, which a review found.

**Test.** `RestoredQueueTest.refusesForgottenLandingThatForcePushRemovedButNotItsCherryPick`.
