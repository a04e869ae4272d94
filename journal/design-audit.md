# Design audit

The Java and JavaScript of `api`, `cli`, `simulator`, the coordinator's `http`, `reporting`, `monitoring` and `logs`, and the
web page were read for repeated logic, dead code, files with two jobs and names. Scripts searched the whole tree for unused
declarations and for method names without a verb or a noun.

## Faults

| Fault | How it showed | Fix |
| --- | --- | --- |
| `remove-user` edited `users.yaml` whatever `credentials.users_file` said, so it succeeded and left the token valid | Reading, then a test | It edits the file that the coordinator reads |
| `verify` left the worker checks `unchecked` | A cluster. It had been seen in git mode, but the mode was irrelevant: with `MERGEQ_CONFIG` set, no directory was searched | The default is the cluster directory that holds the client configuration |
| `verify` on a worker's data directory failed on a `.jsonl` file of the repository | A cluster | It skips the checkouts. The depth limit had hidden them only from higher directories |
| After a restore, `verify` reported P6 as violated for a build that ran after the backup | A cluster | It omits unfunded runs that started before a restore, and runs that the restore cancelled. That missed real violations, and was [replaced](code-audit.md#fixed-verify-after-a-restore) |
| `?author=100%` listed every change: Javalin drops a parameter that it cannot decode | curl | Status 400. Jetty's `decodeString`, the first attempt, is lenient too; `decodeUtf8To` is strict |
| One `internal` error among `unavailable` ones made an outage non-retryable, which ends `submit --wait` | Reading, then a test | `internal` is the result only if every coordinator reports it |
| Jetty's own status 503 became `in_progress`, the first code with that status, on which a client does not fail over | Reading; only the mapping is tested | An explicit mapping |
| An error body from `/healthz` was parsed as a status with null fields | Reading, then a test | One response parser for the three clients |
| The client dropped the path of a coordinator's URL | Reading, then a test | It appends to the URL |
| A dialog stayed open over the next view | The new browser test, whose second case could not click | Navigation and sign-out close it |

183 variants of a workload, a load description and the client, coordinator, worker and users files (line ends, byte-order
marks, reordered keys and so on) found no misreading. 126 gave the same result, 2 took the default of a removed key, and 55
were refused.

## Structure

- The simulator's `Scheduler` repeated `VirtualEventLoop`, and is gone. The event logs of three profiles stayed byte-identical.
  The effect on its speed was not measured.
- Split: `WorkerCheck` into one class per promise; `ResponsePrinter` into `ChangePrinter`, `QueuePrinter` and two methods of
  `OutputOptions`; `StoredSettingsCheck` from `ClusterUpCommand`; `ServerSettings` from `HttpServer`; `ChangeReader` from
  `ChangeRoutes`; `FaultGoals` and `RecordDirectory` from the fault commands, which had called each other.
- Merged: the choice between text and JSON (9 copies), `findChangeId` (11), the `limit` parameter (4), rewriting timings (3),
  and two copies each of the same-file check, the polling timeout and the pending limit.
- `BatchSubmissionTest` waited for its client to stop retrying `queue_full`. It now reads the first response, and takes 6 s.

## Left alone

- Of the pairs of places that share six lines, all but about 14 match by shape alone. The identical ones here are picocli
  fields, and `ChangeMapper`'s arguments for two flat response records. A base class for the fields saves little, and nesting the
  records would complicate the OpenAPI generator.
- The history checker repeats rules of `core` on purpose, so that it stays independent.
- Static factories keep Java's one-word names (`of`, `load`, `open`, `start`).
