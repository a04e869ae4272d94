# A copy of a restored directory stopped a coordinator with a replaced disk

Found by a model, as tester. [A second copy](ops-copy-after-restore-damages-storage.md) was recognized only by the marker of the first start, which a disk lacks that got the state from its peers. The coordinator refused to start.

**Fix.** A node that passes the restart gate writes its cluster id to `raft/joined`. Each restore has a new id, so a marker with that id is a second copy.

**Test.** `DamagedStorageTest.initialDirectoryOnAReplacedDiskStartsNoEpoch`. The test of a copy over another state now gives the restore a new id, as the command does.

**Cost.** One more file.
