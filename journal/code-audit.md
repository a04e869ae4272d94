# Code audit

A partial audit. Open findings 1 to 3 come from reading, and were not reproduced.

## Fixed: a submission during the analysis of a direct push

The lander read the undecided changes, analyzed the push on the union of their graphs, and committed the result. A change that
was accepted in between was missing from the union. If it made `z` depend on `x` and the push edited `x`, its builds stood.

`UpdateMainline` now carries the queue's next sequence number, as a branch submission does, and is rejected if that has moved.
Repeating the whole analysis could starve, because a target command takes longer than the interval between submissions.
`MainlineInspector.Inspection` therefore caches the git work, and up to 20 attempts repeat only the computation of targets.
The regression test is `DirectPushTest.cancelsBuildOfGraphEditAcceptedDuringAnalysis`, which fails with the check disabled.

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

Reading the restart gate, incarnation fencing, storage recovery and the fence push found no safety fault.

## Checked against RocksDB

The history is written without a write-ahead log, so a checkpoint must flush the memtables. The documentation of the Rust
binding says that `log_size_for_flush` of 0, its default, does so. The Java binding's source was not read.

## Open findings

1. **Changing the mode is not refused.** With `repository.url` added, `GitChange.fromPayload` throws in each landing step that
   includes a simulated change. With it removed, the recorded mainline commit keeps `VerdictManager` from landing anything.
2. **A build request has no size limit.** It carries the whole payload of every change in its tree, including the stored
   analysis (own commits and up to 2,000 graph inputs). At 1,000 dependencies, a mean payload of 66 KiB exceeds the 64 MiB
   message limit, and `BuildDispatcher` sends the request again after each heartbeat. Workers need only the `GitChange` lines.
3. **`limits.max_request_bytes` has no upper bound.** Above 32 MiB, a request can exceed the entry limit, which fails every
   command in its batch. The default is 4 MiB.
4. **A mirror was not repaired after power loss.** Fixed: see [Repairing a damaged mirror](mirror-repair.md).

## Duplication

Most of the 40 highest-ranked pairs of similar code match by shape alone, mainly in CLI commands and Protobuf files. These
have identical lines, and were neither inspected nor changed: `ChangeMapper` with itself and with `ChangeSearchRoutes`,
`CoordinatorConfig` with itself, `ClusterDefinition` with itself, and `GenerateCommand` with `ImportCommand`, among others.

## Not checked

The documentation of gRPC and git; snapshot transfer; merging; the tables of `coordinator.storage`; dead code and names.
