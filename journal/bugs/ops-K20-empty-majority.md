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

## A read-only configuration directory

The shipped systemd unit made that directory read-only, so the default deployment needed a manual step. The unit now has `ReadWritePaths` for it. It was not run under systemd.
The cost is that the coordinator can write its own configuration, whose secrets it could already read.

The coordinators alone cannot fix what remains. If everything that the coordinators could write is gone, their inputs equal those of a first start, which must succeed.

| Option | Why not |
| --- | --- |
| A permit for the first start, which that start deletes | In a read-only directory it cannot be deleted. In the data directory, `--data-dir` and every documented first start would lack it |
| A flag for the first start | It stays in a unit or a pod's definition, and existing deployments lack it |
| The fence in the repository | It exists only after a landing, and an unreachable remote would block every new cluster |

Expected failure: `CoordinatorNodeTest.detectsTheLossOfItsDataDirectoryBesideAReadOnlyConfiguration`.

## The position in the fence

The table's last row was wrong to demand that the fence decide every start. It need only refuse when it can be read. A fence of this lineage and epoch whose position
is above the log's, or one of a later epoch, was written from entries that the cluster has lost. That also covers a majority of old disks, which nothing detected.

- The lander checks before its first step, so that an empty cluster records nothing, and again with each fence that it reads.
- Each coordinator checks after its start, and refuses the routes of changes and events. The other routes stay, so that `status` names the cause and `backup` works.
  The first requests wait up to 3 s for that check. Refusing until it has passed would stop the API whenever a coordinator restarts during an outage of the remote.
- The position counts only the entries that call for a fence. An old cluster could catch up with a Raft index just by running.
- The remedy is `backup` and `restore`, which already start an epoch, skip the ids, hold the changes and take the fence. A command that accepts the loss would repeat all that.
- Landings and direct pushes alone would miss a lost cancellation in a quiet or paused queue, after which that change lands. `FenceRefresher` requests a fence if a request has not been
  followed by one for 15 to 30 s. A push for each request would make it exact only if the answer waited for the push, and `cancel` must not depend on the remote.
  It compares the log with the fence before each request, or an old log could raise its own position to the fence's. One comparison at the start was not enough:
  a copy that had started beside the cluster caught up after one request, and landed a change that the cluster had cancelled.
- A claim over another lineage drops that lineage's position, which would make the new cluster look old.

**Tests.** `FenceGuardTest.clusterWithOldDisksLandsNothingUntilItIsRestored`, `FencedNodeTest.clusterWithEmptyDisksRefusesRequestsAboutChanges`.

**What remains.** A cluster without a repository has no fence, which the expected failure above shows. Nothing shows the loss of only the requests that followed the latest fence.

## Workers as witnesses

A coordinator now tells each worker the epoch, sequence and time of the latest event, at most 250 ms old. The worker names it in the first message of each stream.
After a linearizable read, a coordinator that lacks this event in the same epoch refuses requests about changes, lands nothing, and closes every worker's stream. The worker then shows the same event to the next coordinator.
That needs no repository, and covers all but the last second.

| Option | Why not |
| --- | --- |
| Compare the sequence alone | An old cluster reaches it just by running. The event's time tells the two histories apart |
| Start an epoch, pause and hold, as a recovery does | It would race with the refusal that the fence causes, and answer 404 for the lost changes |
| Store the witness on the worker's disk | After a power cut it would help, but an operator who resets a cluster on purpose would have to erase every worker too |
| Use CI jobs or clients as witnesses | Submitted code can read a job's token, and any user could then stop the cluster |
| Refuse the first start if its marker cannot be written | Creating the marker by hand means "has started", so a read-only configuration could never start |

**What remains.** The cluster answers, and can land, until a worker has reconnected. If it has no workers or all have restarted too, and the fence shows nothing, the coordinators' inputs equal those of a correct start, so nothing can detect the loss.

**Cost.** One field in each direction of the worker protocol, which release 0.6 ignores, and up to four linearizable reads a second on each coordinator while events occur. A worker's token can stop the cluster until it is revoked and the coordinators restart.

**Test.** `WitnessedLossTest`.
