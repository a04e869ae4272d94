# The limits omitted some memory

Found by a model. See [code-audit.md](../code-audit.md) and [overload.md](../overload.md).

| Part | Cause | Fix | Test |
| --- | --- | --- | --- |
| The limits on pending changes were approximate | Each coordinator counted only its own submissions | `SubmissionAdmission` on the leader counts those that are not applied yet, and refuses the new changes of a call together | `SubmissionAdmissionTest` |
| The memory limit omitted builds and branch sizes | A branch was admitted before its analysis | The leader sees the analyzed branch, and adds up the builds every 5 s | The same |
| A request of 30 MiB caused an election | SOFAJRaft read and verified the whole entry for each heartbeat and vote that needed its term. An append also had the timeout of a heartbeat, whatever its size | `LargeEntryCache`. The timeout grows by 1 ms per kB beyond 1 MiB, which alone still left 13 terms. With both, six requests on a starved machine caused two elections, so a batch is also committed in parts of 5 MiB. One more run had none | `LargeEntryCacheTest`, `OrderedCallStreamTest`, `RaftLogTest.largeEntryCommitsOnASlowLinkWithoutAnElection` |

**Cost.** The rejection `QUEUE_FULL`, from rules version 4 on. Near a limit, a request that would fit can be refused together with a concurrent one.

## A build with over 8 MiB of payloads

No fix can remove this limit, only move it: a worker needs every dependency's payload to build the tree, its memory is finite, and the number of dependencies is not bounded by the size of one change.

Such a build is not sent, holds its slot for 30 s, and `explain` names the limit. That is a limit on speculation, which the manual now states, and it gives no wrong or missing verdict:

- Only the payloads of dependencies count, so a change without dependencies is always sent. The first change always has none, so each change is built in turn.
- The build ends as `cancelled`, which counts neither against its change nor against its worker.
- By its encoding, a git change with a short subject takes a few hundred bytes, so the limit takes over 10,000 dependencies.

| Option | Why not |
| --- | --- |
| A higher limit, or several messages | A worker holds the requests of all its slots in a heap of 256 MiB, so some limit must remain |
| Refuse submissions beyond 8 MiB in total | It refuses valid changes to avoid a delay |
| Reject the funding | The planner proposes the same path in every round. It must not read payloads, whose size reveals a simulation's ground truth |

`SizeLimitTest.buildAboveThePayloadLimitIsRepeatedOnceItsDependencyHasLanded` and `changesLandWhenTheirPayloadsExceedTheMessageLimitTogether` show the first two.
