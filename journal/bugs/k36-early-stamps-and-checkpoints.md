# Early stamps, a logged exception and a failed checkpoint

Known from [audit.md](../audit.md) and [code-audit.md](../code-audit.md). `EarlyStampTest` shows the open part. The other two did not recur on real processes, so `ReadExecutorTest` and `RocksDbKeyValueStoreTest` inject them.

| Observation | State |
| --- | --- |
| A stopping coordinator logs `RejectedExecutionException` | By reading, a long poll or a read barrier completes after the read threads have stopped. Such a read now fails with `unavailable` |
| RocksDB 8.8.1 can fail a checkpoint | The failure is a race with a new manifest, so the checkpoint is attempted twice |
| Events are stamped early after a restart with wrong clocks | Open. [Followers synchronize their clocks](raft-clock-skew-slows-failover.md), which covers a failover. After a restart of all, two clocks that disagree cannot tell which is right. The queue's time never falls, so taking the later one would let one wrong clock move it ahead for good. Waiting for the third would let a dead coordinator stop the queue |
