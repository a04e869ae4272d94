# Code audit

A partial audit. Apart from the first finding, everything here comes from reading, and was not reproduced.

## Fixed: a submission during the analysis of a direct push

The lander read the undecided changes, analyzed the push on the union of their graphs, and committed the result. A change that
was accepted in between was missing from the union. If it made `z` depend on `x` and the push edited `x`, its builds stood.

`UpdateMainline` now carries the queue's next sequence number, as a branch submission does, and is rejected if that has moved.
Repeating the whole analysis could starve, because a target command takes longer than the interval between submissions.
`MainlineInspector.Inspection` therefore caches the git work, and up to 20 attempts repeat only the computation of targets.
The regression test is `DirectPushTest.cancelsBuildOfGraphEditAcceptedDuringAnalysis`.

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

## Open findings

1. **Changing the mode is not refused.** With `repository.url` added, `GitChange.fromPayload` throws in each landing step that
   includes a simulated change. With it removed, the recorded mainline commit keeps `VerdictManager` from landing anything.
2. **A build request has no size limit.** It carries the whole payload of every change in its tree, including the stored
   analysis (own commits and up to 2,000 graph inputs). At 1,000 dependencies, a mean payload of 66 KiB exceeds the 64 MiB
   message limit, and `BuildDispatcher` sends the request again after each heartbeat. Workers need only the `GitChange` lines.
3. **`limits.max_request_bytes` has no upper bound.** Above 32 MiB, a request can exceed the entry limit, which fails every
   command in its batch. The default is 4 MiB.
4. **A mirror is not repaired after power loss.** `CommitWriter` renames loose objects without `fsync`, and `Mirror.open` neither
   verifies nor recreates the repository. A truncated object may block fetches until the mirror is deleted.

## Not checked

The documentation of gRPC, RocksDB and git; snapshot transfer and storage recovery; `coordinator.storage` apart from
`RocksDbKeyValueStore`; duplication, dead code and names.
