# `CiJobsIT.duplicateAndLateJobsBuildNothingAcrossAFailover` failed once

It failed once in CI, and only the test was changed, without a reproduction. A model later repeated the old test's steps on real processes.

**Cause.** The test submitted four changes one by one with a budget of 2, so the first change got both slots, one as a hedge. Both jobs are launched at once, so
either ticket can be recorded first. The new leader preempts the hedge in favor of the second change. If the first job held the hedge, its record became `start b2`, `end b2`, `start b3`.
The test counted any two lines as two started jobs, and released the builds before the second job had one. The first job could then run them all.

| Run | The first job held | Record after 15 s |
| --- | --- | --- |
| Release 0.4, leader killed | The speculative build | `start b1`. The hedge was preempted 1 s after the kill |
| Release 0.4, leader killed | The hedge | `start b2`, `end b2`, `start b3`, with b2 `preempted` |
| Release 0.5, no kill | The hedge | `start b2` |
| Release 0.5, leader killed, all changes queued first | The speculative build | `start b1`. There was no hedge |

**The test was wrong.** No build was lost or ran twice, the session survived, and the budget held. A planner may preempt a hedge at any time; why only the new leader did was not examined.
The changed test has the same assertions, and waits for two builds that run at once.
