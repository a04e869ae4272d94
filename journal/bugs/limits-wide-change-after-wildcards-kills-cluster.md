# Wide changes behind changes on `*` exhausted every coordinator's heap

**Found by** a model that tested the documented limits on real processes.

**How it showed.** Three changes with 10,000 targets each, behind 470 on `*`, filled the 2 GiB heap of every coordinator, and did so again after each restart.

**Cause.** A change on `*` has an entry in the outcome model for every target in use. A new target creates one for each such change, 14 million here, and the model's size did not count them.
Its limit was also checked before a change entered, without that change's own cost. The failed targets of a build on `*` created such entries too, even if they were discarded at once.

**Fix.** [One limit for all planners](../planner-memory.md), charged before the work. The wide changes wait until enough of their dependencies have left. A failure creates only the targets that it keeps.
Data that release 0.6 had left with a full heap started, and landed all 473 changes.

**Tests.** `ModelMemoryTest.boundsWideChangesBesideChangesOnAllTargets` and `failedTestsOfAChangeOnAllTargetsTakeBoundedMemory`. Without the limit, the first retains 227 and 114 MB instead of 9 and 3.
