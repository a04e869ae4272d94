# A majority of empty disks lost acknowledged changes

Found by a model, as tester. Two of three coordinators started with empty disks, and the cluster served the third one's older log.

**Cause.** Only quarantined storage counted as lost.

**Fix.** A node whose empty disk has never claimed an incarnation, but whose peers know one of it, is recovering like one with damaged storage. A majority of such nodes waits for the operator. One alone still recovers unattended. The file `claimed` keeps a new node that restarts before its first entry from counting as lost.

**Test.** `DamagedStorageTest.majorityWithErasedDisksWaits`. The script passes.

**Cost.** Two erased disks now need an operator, even if the third log was complete.

## Every disk empty, and the log's last second

A coordinator now also writes its start marker beside its configuration file, which outlasts the data directory. Where that directory is read-only, it logs the file's name for the operator.
`CoordinatorNodeTest.refusesToStartEmptyAfterTheLossOfItsDataDirectory` covers it. Deleting `data` no longer resets a cluster.

`log-end` was synced once a second, so damage to later entries passed for a torn write after a power cut. It is now synced before each acknowledgement. That costs a second sync per batch, 0.2 ms at the median on the test machine. No test cuts the power.
