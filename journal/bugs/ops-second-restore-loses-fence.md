# A wrong clock at a restore made a later restore land nothing

Found by a model, as tester. `restore` took the epoch from its machine's clock. A later restore could then get a lower epoch, and took its predecessor's fence for a successor's.

**Fix.** The command derives the epoch from the backup alone, above the backup's own. The first start raises it to the coordinator's time, as a recovery does.

**Test.** `DamagedStorageTest.peersCopyTheInitialSnapshotOfOneMember`. No cost.

If a coordinator's clock was ahead at that start or at a recovery, the restore of an *earlier* backup within the difference was refused. `restore` now [reads the fence's epoch](ops-K20-two-landers.md#the-restore-takes-the-fence).
Letting every new epoch take the fence would avoid that, but a surviving cluster that had not reached the remote could then take it from its successor, and land a cancelled change.
