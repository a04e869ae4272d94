# A wrong clock at a restore made a later restore land nothing

Found by a model, as tester. `restore` took the epoch from its machine's clock. A later restore could then get a lower epoch, and took its predecessor's fence for a successor's.

**Fix.** The command derives the epoch from the backup alone, above the backup's own. The first start raises it to the coordinator's time, as a recovery does.

**Test.** `DamagedStorageTest.peersCopyTheInitialSnapshotOfOneMember`. No cost.

**What remains.** If a coordinator's clock is ahead at that start or at a recovery, the restore of an *earlier* backup within the difference is refused, with the remedy.
Letting every new epoch take the fence would avoid that, but a surviving cluster that had not reached the remote could then take it from its successor, and land a cancelled change.
