# A coordinator with a full or stalled disk stayed a voter

Found by a model, as tester. With a full disk, a follower stayed ready, could not store a restarted peer's incarnation, and so blocked that restart and the cluster. With a frozen file system, a leader kept sending heartbeats and refused every write.

**Cause.** Heartbeats and polls need no disk, RocksDB preallocates its log, and failed writes of the small tables were only logged.

**Fix.** `DiskMonitor` writes and syncs a file every second. An error, less than 4 MiB of free space, a failed write of a table or three failed snapshots in a row stop the node. During a stall of 5 s the node neither sends nor answers Raft's requests, so the existing election and demotion apply. It does not exit, because a shared volume that stalls would then end every coordinator. Each periodic task has a thread, so blocked ones cannot delay the detection.

**Tests.** `DiskMonitorTest`, `DamagedStorageTest.nodeThatCannotStoreAnIncarnationStops`. Both scripts pass; beside the full disk, the restarted peer acknowledged after 4 s.

**Cost.** One sync per second, and about ten more threads. A sync that takes over 5 s on the leader causes an election.
