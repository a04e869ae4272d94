# One wrong clock made a restore hide lost changes

Found by a model, as tester. The backup had the wall time of the coordinator that served it, and the restore stamped its entry with the operator's clock. Both now use the queue's time at the backup's last entry.

My first version stopped there, which would have reused build ids, since they jump to the entry's time. The restore therefore also stores a further epoch, which the first leader starts at the time of a majority's clocks.

**Test.** `RecoveryIT` checks the time, the ids and the cursors. The script passes.

**Cost.** On an idle queue the printed time is that of its last activity.
