# Deploying a restored directory again started an epoch

Found by a model, as tester. The restored state stays in the cluster's directory. When it was later copied to a replaced disk, the healthy cluster cancelled every build.

**Cause.** A regression of [the fix for a second copy](ops-copy-after-restore-damages-storage.md): the first start raised the epoch before it had asked any peer.

**Fix.** The node raises it when it claims its id, for which the voters have answered, and only if no log goes beyond the restored snapshot. No peer votes before that claim.
Otherwise the disk counts as erased, so it does not complete a majority of intact ones.

**Test.** `DamagedStorageTest.initialDirectoryOnAReplacedDiskStartsNoEpoch`. No cost.
