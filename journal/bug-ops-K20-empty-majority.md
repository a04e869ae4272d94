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

## A read-only configuration directory (open)

The shipped systemd unit made that directory read-only, so the default deployment needed a manual step. The unit now has `ReadWritePaths` for it. It was not run under systemd.
The cost is that the coordinator can write its own configuration, whose secrets it could already read.

What remains has no fix. If everything that the coordinators could write is gone, their inputs equal those of a first start, which must succeed.

| Option | Why not |
| --- | --- |
| A permit for the first start, which that start deletes | In a read-only directory it cannot be deleted. In the data directory, `--data-dir` and every documented first start would lack it |
| A flag for the first start | It stays in a unit or a pod's definition, and existing deployments lack it |
| The fence in the repository | It exists only after a landing, and an unreachable remote would block every new cluster |

Expected failure: `CoordinatorNodeTest.detectsTheLossOfItsDataDirectoryBesideAReadOnlyConfiguration`.
