# Code audit

Faults found by reading the code, and its assumptions about SOFAJRaft, gRPC and RocksDB.

## Fixed: a submission during the analysis of a direct push

The lander read the undecided changes, analyzed the push on the union of their graphs, and committed the result. A change that
was accepted in between was missing from the union. If it made `z` depend on `x` and the push edited `x`, its builds stood.

`UpdateMainline` now carries the queue's next sequence number, as a branch submission does, and is rejected if that has moved.
Repeating the whole analysis could starve, because a target command takes longer than the interval between submissions.
`MainlineInspector.Inspection` therefore caches the git work, and up to 20 attempts repeat only the computation of targets.
The regression test is `DirectPushTest.cancelsBuildOfGraphEditAcceptedDuringAnalysis`, which fails with the check disabled.

## Fixed: a changed mode or repository

Reproduced on c6d56b6: after `repository.url` was added to a simulated cluster and removed again, a change with a passed build
stayed pending. A URL that named an unrelated repository was taken for a rewrite of the mainline.

The mode needs no new stored field: a queue with a mainline commit lands on git, and one that accepted a change without it
simulates. `ModeCheck` stops a coordinator that disagrees. It tolerates a simulated state during replay, because an existing log
may record a mainline commit later. A marker in the data directory was rejected: a replaced disk would lose it.

URLs are not compared, because a repository may move and coordinators may reach it by different URLs. `RemoteIdentity` accepts a
remote that shares history with the recorded tip or has the fence. It therefore accepts another cluster's repository, which has
a fence too. Only the lander checks: a branch of the wrong repository can still be submitted.

A simulated worker in a git cluster read the head of a mainline check, which has none. It now loses such builds with a message.
Tests: `ModeCheckTest`, `RepositoryUrlTest`, `SimulatedExecutorTest`.

## Fixed: sizes at the scale target

| Data | Finding | Now |
| --- | --- | --- |
| Log entry | A command above 32 MiB failed its whole batch. So did a command just below it, behind a small one | The first gets `request_too_large`; the second gets its own entry |
| `limits.max_request_bytes` | No upper bound | Capped at 32 MiB. Refusing the file would have broken an upgrade |
| Build request | It carried the stored analysis of every git change, and could exceed gRPC's 64 MiB | The analysis is removed. Above 8 MiB of dependency payloads the build is not sent, and is preempted after 30 s |
| `queue.snapshot` | One array and one Protobuf message, so at most 2 GiB, with several copies on the heap | Written and read one change at a time, in the same format |
| Decoded builds | One object for each mention of a dependency; the planner's 5,000 recent outcomes were also read at once | Ids are interned, and rows are decoded one at a time |
| Event page | Bounded only by its 10,000 events | Ends after 200,000 targets and dependencies, checked every 100 events |
| Reports, hook messages, build logs, renewals, intents, mainline targets | Already bounded | |

`SizeLimitTest` reproduced the entry and build request faults. Reporting an oversized build as cancelled at once was rejected,
because the planner would fund it again in a tight loop; reporting it as lost could count against the change.

The snapshot, decoding and page faults came from a run with one coordinator, a budget of 4,000, and 1,000 pending changes with
UUIDs on one target, until 6,100 were final. These are single runs on a busy machine, from copies of one data directory:

| | Before | After |
| --- | --- | --- |
| Peak resident memory of a restart, with a 2 GiB heap of which about 90 MB stay live | 2.2 GB | 1.1 GB |
| Largest of three event pages with `limit=10000` | 43 MB | 9 MB |

## Fixed: a stall after the planner skipped its backlog

`PlannerReplica.copyStore` rebuilt the planner but requested no round, so the changes in the skipped entries waited for an
unrelated event. `PlannerReplicaTest.plansARoundAfterItSkipsItsBacklog` failed before the fix.

## Fixed: collections that were bounded in number but not in bytes

| Collection | Old bound | Added bound |
| --- | --- | --- |
| Pending changes | 20,000 | Half of the heap, at admission: `queue_full` |
| Request bodies in flight | 256 | 64 MiB for those above 256 KiB: `overloaded` |
| `HistoryBuffer` | 4,096 each of writes, changes and events | 64 MiB each |
| The outcomes from which the planner relearns | 5,000 | 256 MiB |
| A page of events from the table | The caller's limit | 32 MiB |

`HeapSizes` estimates the bytes. The state machine only counts them, so log entries apply as before. The limit follows `-Xmx`
because a setting would have to be kept in step with it, and its default would have restricted clusters with a larger heap.
Text alone is a poor measure: a distinct short target costs about 330 bytes in the two graphs and the planner.

Single runs with the default heap of 2 GiB, each followed by a snapshot and a restart:

| Load | Coordinators | Result on 203817a | Live heap (MB), and after the restart |
| --- | --- | --- | --- |
| 4,000 targets of 1,000 characters, 6 clients | 3 | `queue_full` after 108 changes | 608, 599 |
| The same outside Latin-1, 64 clients | 1 | `queue_full` after 110 | 1,050, 1,049 |
| 20,000 short distinct targets | 1 | `queue_full` after 91 | 647, 646 |
| 600 of the first kind, each cancelled | 1 | All accepted | 56, 83 |

On 006316f, one coordinator under the first kind reached 2.5 GB resident, and 700 submissions had not ended after 8 minutes.
The first attempt had only the first four bounds and passed its unit tests, but the last load then ended in an
`OutOfMemoryError` at the restart: `QueueMonitor` read 1,000 events at once.

## Fixed: oversized builds and shared worker names

`explain` said that a build was running although it was too large to send. It now names the limit. The wait is finite, since the
request fits once the dependencies are final, which the change needs anyway. Finishing the build with a message was rejected:
a coordinator of the previous release may have sent it, and only its worker knows that it has stopped.

Two running workers with one name get a warning from the leader and from `mergeq workers`. Refusing the second would make a
replaced machine wait for its predecessor's lease, and would stop fleets that work today.

## Fixed: verify after a restore

Commit 789986d dropped from every check each unfunded run before a restore, and each run that a restore cancelled. Now every
run is checked. One may lack its funding only if its number is above the backup's last and below the next epoch's first, the
backup did not close its session, and it started before the restore but after every run whose report the backup holds. It must
also stop before the next epoch's first build starts. The log does not record the backup's time, so an unfunded start between
the last report and the backup can still pass. On a real cluster that was backed up under load, all 338 runs were accepted.

## Fixed: a start on a full disk

Each of three coordinators had its data on a tmpfs of 400 MiB, with a snapshot every 4 s, under `peak` at 120 times its speed. When
the leader's disk was filled, it stopped as documented. Started again, it hung without a message, also after space was freed.
Since b37996d, a failed start waited for the state thread to end, but nothing ends that thread if the history never opened.
`CoordinatorNodeTest` times out without the fix.

With the fix, a leader's disk was filled three times and a follower's once. Each exited with status 3 and named the cause, while
the others kept serving. A start on the full disk was refused, and one after freeing it needed no quarantine. A follower that was
held at 1.5 MB of free space kept running. `mergeq verify` found no violation among 7,332 changes.

## Fixed: downloaded snapshots stayed on disk

After the upgrade below, followers had up to three snapshot directories. SOFAJRaft never closes the reader of a download that it
has loaded, and that reference keeps the directory until a restart: 2.8 GB for each catch-up at the scale target.
`VerifyingSnapshotStorage` now closes it when the next snapshot or download starts. Closing is not idempotent, so the decision is
made when SOFAJRaft takes the reader: later, every copier has the status `ECANCELED`. The test is in `SnapshotTransferTest`.

## Checked: the byte limits

In 3,000 seeds of `RandomReplay`, the estimate of pending bytes equalled that of a machine restored from snapshots after every
command. One coordinator with default settings accepted 10,000 pending changes of `wide-changes`, estimated at about 470 MiB, and
1,000 with the target `*` followed by 9,000 of `peak`. Git mode was only calculated: 1,000 changes that all conflict have 16 MB of
edges. A second reading of 313885d, 17a7105, 7ffe06d, 203817a, 483c9e1, aa3e57f, e90e9a0 and 325aba2 found no fault.

## Checked: a rolling upgrade

Three coordinators and two workers went from c6d56b6 to a5fcc02 one at a time, under replays of about 10,900 changes by the old client. Each
version led the other, and a follower of each version, with an erased disk, caught up from a leader of the other. The old
`submit --wait`, `status`, `explain`, `workers`, `events`, `list`, `statistics` and `controls` worked with new coordinators, and the
new ones with an old leader. `mergeq verify` found no violation.

On git, the [documented steps](../docs/operators/deployment.md#upgrading) landed each of 8 changes once. So did a run of 20 without the pause,
but no leader was killed between its push and the record of it, which is the case that the pause prevents.

## Checked against c6d56b6

The log stores commands, so `OmissionIndex` and the narrower re-evaluation of 3939f93 must not change any transition.
`RandomReplay` generates stacks, probes, holds, lost builds, direct pushes, intents and snapshot round trips. Run it with the
core jar of each version, and compare the output:

```sh
java -cp core/target/test-classes:MERGEQ_CORE_JAR io.mergeq.core.RandomReplay 0 20000
```

All 20,000 seeds, about 20 million commands, gave the same transitions and states on c6d56b6 and 006316f.
`ReplayCompatibilityTest` keeps the checksum of the first 100. They caught four of five planted bugs. The fifth changed only 12
of 2,000 seeds, and got its own case in `FailureTest`.

400 of these streams also ran through a RocksDB store with buffers of 2, 40 and 4,096 items. Other threads applied them to a
lagging `QueueCopy`, read events, and wrote and loaded 951 snapshots. Nothing differed.

Clusters of one and three coordinators, simulated and on git, were written by c6d56b6. They were then started, and restored from
that release's backup, on 17a7105. They served the same events, and finished their pending and held changes.
`ReleasedDataTest` keeps the two one-node clusters.

Reading found no fault in 7b75379, e6f21cc, 8de8803, 9a19536 or b37996d. A peer postpones a snapshot for at most 30 minutes
after its interval has ended.

## Checked against the source of SOFAJRaft 1.4.1

| Assumption | Source | Result |
| --- | --- | --- |
| Refusing a node's outgoing vote requests keeps it from leading | `NodeImpl.preVote`, `electSelf` | Holds: every request goes through the RPC client |
| A vote is stored before it is requested | `NodeImpl.electSelf`, `RaftOptions` | Holds; `syncMeta` is off by default, and `RaftSettings` sets it |
| `TimeoutNow` must be gated | `NodeImpl.handleTimeoutNowRequest` | It skips the pre-vote; `GateFilter` refuses it |
| A full apply queue fails the proposal without blocking | `NodeImpl.apply` | Holds in non-blocking mode: the closure gets `EBUSY` |
| `getLastLogId(true)` waits for the disk queue | `LogManagerImpl` | Holds |
| The rollback count includes the iterator's current entry | `IteratorImpl.setErrorAndRollback` | Holds |
| An append fits in a 64 MiB message | `RaftOptions` | `maxBodySize` is 512 KiB, and an entry has at most 32 MiB |
| A follower that downloads a snapshot can continue from the log | `LogManagerImpl.setSnapshot` | **Mismatch**, fixed: see below |
| A heartbeat has an election timeout to be answered | `Replicator.sendEmptyEntries`, `NodeImpl.checkDeadNodes0` | **Mismatch**, fixed: see [CPU starvation](cpu-starvation.md) |
| A read index needs a commit in the leader's term and a quorum's answers | `NodeImpl.readLeader` | Holds |
| A single node's read index covers its log after a restart | `NodeImpl.initBallotBox` | Holds: the commit index starts at the last entry |
| `onLeaderStart` follows every earlier entry | `ConfigurationChangeDone`, `FSMCallerImpl.doCommitted` | Holds: it runs when the term's first entry is applied |
| Saving and installing a snapshot never overlap | `SnapshotExecutorImpl.doSnapshot`, `registerDownloadingSnapshot` | Holds: the later one gets `EBUSY` |
| A failed save keeps the log and the node | `onSnapshotSaveDone` | Holds for every code but `EIO` |
| The log is truncated only after the snapshot is durable | `LocalSnapshotStorage.close` | Holds: a synced rename comes first |
| A failed download stops the follower only on `EIO` | `CopySession`, `loadDownloadingSnapshot` | Holds; `RequestDispatcher` rewrites the leader's `EIO` |
| A repeated install request continues the download | `registerDownloadingSnapshot` | Holds for the same snapshot; a newer one cancels it |
| Truncating a suffix is synced | `RocksDBLogStorage.truncateSuffix` | Holds: it uses the write options of an append |
| No entry is applied after an error | `FSMCallerImpl.doCommitted` | Holds |

Each snapshot truncates the log up to the previous one. A download that outlasted two snapshots, 60 to 120 s by default, ended
behind the leader's log and started again. The 2.8 GB history of the scale target takes 112 s at 200 Mbit/s. In
`SnapshotTransferTest`, a follower with a 2 s download was not ready after 60 s. `SnapshotScheduler` now postpones snapshots while
a peer requests chunks. SOFAJRaft's reuse of unchanged files was not tried: a compaction can replace those files at any time.

Reading the restart gate, incarnation fencing, storage recovery and the fence push found no safety fault.

## Checked against the source of grpc-java

The stubs were read at 1.85.1. No source jar of the core or the Netty transport was available, so they were read at commit
5966d30f15, which is newer.

| Assumption | Source | Result |
| --- | --- | --- |
| Sending buffers without limit, so the sender must bound it | `AbstractStream.isReady` | Holds: worker streams drop messages above 8 MiB, and timeouts end the other streams |
| A send after the worker's stream has closed does not throw | `ServerCallImpl.isReady`, `ServerCalls` | Holds: the stream is not ready, and it has a cancel handler |
| A unary response needs a cancel handler too | `ServerCalls` | No: only streams throw. The handlers are harmless |
| A client's send throws only after its own cancellation | `ClientCallImpl.sendMessageInternal` | Holds; `OrderedCallStream` checks under its lock |
| Observers are not thread-safe | `StreamObserver` | Each is used on one event loop or under one lock |
| `resetConnectBackoff` reconnects at once | `ManagedChannelImpl`, `InternalSubchannel`, `PickFirstLoadBalancer` | Holds; the channel stays in `TRANSIENT_FAILURE` until it is ready |
| A reconnect resolves the host name again | `DnsNameResolver` | Only every 30 s, on top of the JVM's cache. The recovery page now says so |
| Keepalive ends a dead connection | `KeepAliveManager`, `GrpcUtil` | Holds while a call is active: after 13 s on a client, and 30 s on a server |
| A download's blocking handler does not delay other calls | `GrpcUtil` | Holds: the default executor is a cached pool |
| TLS verifies the host name | `ProtocolNegotiators` | Holds |

Retries are disabled on every channel, and every unary call has a deadline.

## Checked against the source of RocksDB 8.8.1

| Assumption | Source | Result |
| --- | --- | --- |
| A checkpoint holds rows written without a write-ahead log | `rocksjni/checkpoint.cc`, `db_filesnapshot.cc` | Holds: the binding leaves `log_size_for_flush` at 0, which always flushes |
| A crash during a checkpoint does not block the next | `checkpoint_impl.cc` | Holds: it cleans its `.tmp` directory first |
| A compaction cannot delete a file before it is linked | `checkpoint_impl.cc` | Holds: deletions are disabled meanwhile |
| A reversed `deleteRange` is an error | `write_batch.cc` | Neither `EventTable` nor `RaftLogStorage.reset` can reverse it |
| Closing twice is safe, but closing during a read is not | `RocksDB.close`, `AbstractRocksIterator` | Holds: `HistoryStore` closes under its write lock, and no iterator outlives its call |
| A checkpoint always succeeds on a healthy disk | `HISTORY.md` | A later release fixes the copying of a manifest that does not exist. Here that fails one snapshot or backup |

## Design

`RaftLog` also assembled the node, which `RaftLogFactory` now does. Three copies of `fsync` became `FileSync`. `MonotonicTime`,
`CoordinatorConfig.withLimits` and `Credentials.isPeerToken` had no caller in the product. The identical lines that remain in
`CoordinatorConfig` and `ClusterDefinition` are copy methods of records.

In `core`, `protocol`, `worker` and the coordinator's `control` and `storage`, `BuildRequestLimit` was split from
`BuildDispatcher`, `RetainedItems` replaced two eviction loops, and one overload of `BuildModel.computeBuild` had no caller in the
product. `ActivityLog` keeps its own `formatEnum`, so that a simulated worker need not initialize `ApiJson`.

## Known weaknesses

- The limit on pending bytes omits builds, and a branch's size is unknown at its admission. Each coordinator applies the limit
  of its own heap, so all need the same `-Xmx`.
- The default heap admits about 8,000 pending changes that all conflict, because each edge counts 32 bytes.
- A build that is too large to send holds its slot for 30 s.
- Rebuilding the planner decodes every build of 5,000 outcomes. See [its cost](cluster-speed.md#rebuilding-the-planner).
- A request of 30 MiB was accepted by three coordinators on a busy machine, but was followed by an election.
