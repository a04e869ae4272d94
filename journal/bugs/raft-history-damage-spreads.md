# Damaged history got a valid checksum and spread

Found by a model, as tester. One bit flipped in a table that a compaction had just written. The next snapshot adopted it, both followers downloaded it, and 6 of 41 changes were unreadable everywhere.

**Cause.** The snapshot computed its CRC from whatever was on disk. Only backups verified RocksDB's block checksums, and a failed read in an HTTP request stopped nothing.

**Fix.** Whenever the log computes a file's CRC (a new snapshot, a download, the start check, the hourly check), the state machine then verifies that file's blocks. It also opens the checkpoint read-only and compares its tables with the files, because a damaged end of a `MANIFEST` otherwise opens an earlier state. Damage stops the node, and the restart rebuilds the history from the previous snapshot and the log, also on a single coordinator. Any failed read of the history stops the node.

**Tests.** `StoredFileDamageTest` flips a bit in, truncates and deletes each kind of stored file with a fixed seed, and damages the live history. `DamagedStorageTest.snapshotWithDamagedContentStopsTheNodeAndIsNotAdopted`. The tester's script passes.

**Cost.** Each new table is read twice instead of once. A cluster whose every copy was already damaged now refuses to start, and needs a backup.
