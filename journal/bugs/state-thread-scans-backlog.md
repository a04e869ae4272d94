# Commands and lander steps read the whole backlog on the state thread

**Found by** a model that read the code. `FundBuild` once delayed a submission by 10 s.

| Claim | Finding | Fix |
| --- | --- | --- |
| `FundBuild` costs targets times dependencies | True | [`ConflictSearch` and shared target queues](../bounded-work.md) |
| Each command scans all suspects | True | `HoldManager` scans them only after a verdict, a move, a hold, a release, an urgency or a change of the mainline's health, or while a contained change is held |
| Each lander step scans all pending changes | True, twice | It reads the changes that have had a build, and the displaced ones |
| Each lander step scans all queues | True: one comparison of strings for each, so at most about 1,000 | None |
| Each check parses every pending payload | False. `AcceptedBranch` caches the decoded payloads. A test of the allocated bytes passed without any fix | None. One lookup for each pending change remains |

**Cost.** One more sorted list for each queue. No result changes.

**Test.** `BoundedWorkTest`. The lander's reads have no count of steps.
