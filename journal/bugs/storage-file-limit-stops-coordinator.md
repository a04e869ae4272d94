# The limit of open files stopped a coordinator

Found by a model, as second reader, in the fix of [the full disk](raft-full-disk-blocks-cluster.md). With 4,200 long polls and a limit of 4,096 files, the disk test could not open its file, and stopped the node.

**Fix.** The test uses a descriptor that stays open. A snapshot, a stored table or a read of the history that fails for this reason no longer counts as a fault of the disk.

**Test.** `DamagedStorageTest.snapshotsThatFailAtTheLimitOfOpenFilesDoNotStopTheNode`; only the tester's script covers the descriptor. No cost.
