# Early stamps, a logged exception and a failed checkpoint (open)

Known from [audit.md](audit.md) and [code-audit.md](code-audit.md). None was reproduced, so none has a test.

| Observation | State |
| --- | --- |
| Events are stamped early after a restart with wrong clocks | [Followers now synchronize their clocks](bug-raft-clock-skew-slows-failover.md), which covers a failover. After a restart of all, two clocks that disagree cannot tell which is right |
| A stopping coordinator logs `RejectedExecutionException` | Not investigated |
| RocksDB 8.8.1 can fail a checkpoint | Unchanged. The next snapshot follows after one interval, and `backup` asks the next coordinator |
