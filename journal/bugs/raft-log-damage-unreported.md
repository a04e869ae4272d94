# Damage in the Raft log passed for a torn write

Found by a model, as tester. After one flipped bit in a record's length, a single coordinator started normally with 10 of 40 acknowledged changes.

**Cause.** RocksDB cannot tell a damaged, truncated or deleted write-ahead file from a torn last write.

**Fix.** `raft/log-end` holds the position of the last synced entry. It is written after the log's sync and before the acknowledgement, and lowered and synced before a truncation, so it is always a lower bound. A log that ends earlier is damaged: a single coordinator refuses, and others recover from their peers or wait if they are a majority.

| Other option | Why not |
| --- | --- |
| `AbsoluteConsistency` | Not built. A power cut could then stop every coordinator, and a truncated or deleted file would still pass |
| Sync the position with each append | Not built. It doubles the syncs of a commit |

**Tests.** `StoredFileDamageTest`, `DamagedStorageTest.majorityWithTruncatedLogsWaits`. The script passes.

**Cost.** One unsynced write of 28 bytes per batch, and one sync per second. Damage in the last second before a power cut still passes for a torn write, and so does damage in a log that release 0.4 wrote last.
