# A backlog on `*` that started to form groups stopped the planner of all queues

**Found by** a model that tested the documented limits on real processes.

**How it showed.** When 45,000 changes on `*` began to form groups, no queue funded a build for 36 to 53 s.

**Cause.** Before it holds a change, `ChangeIntake` looks for a later one that would overtake it. For each change on `*` it read all changes behind it.

**Fix.** One pass from the tail keeps the last accepted change that stays in the queue. The decisions are the same.
The planner's thread now uses 3 s of CPU time instead of 30 to 42, and another queue's change waited up to 7 s, with the whole cluster on three cores. [Bounded work](../bounded-work.md#behind-a-backlog-on-) explains that remainder.

**Test.** `OvertakenChangesTest` counts the lookups at 200 and 2,000 changes.
