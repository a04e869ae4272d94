# A start without free inodes hung

Found by a model, as tester. The process neither exited nor served.

**Cause.** If SOFAJRaft cannot open the log, its shutdown waits for a disk thread that never started.

**Fix.** That log manager is discarded first. A start also creates 32 files, so that a lack of inodes or descriptors does not pass for a damaged log.

**Test.** `DamagedStorageTest.nodeWhoseLogCannotBeOpenedStops`.
