# A burst at the end of an overload bypassed the limit on the planners' memory

**Found by** a model that tried to break [that limit](../planner-memory.md). Release 0.6 has the bug too.

**How it showed.** While a queue's groups drained, 18,000 changes arrived on one target. The coordinator had 1.6 GB of live objects, and another queue landed nothing for 30 s.

**Cause.** While an overload ends, arrivals are not held, and enter the model of groups at once. That path checked neither the memory nor the depth of a target, and the lists of neighbors are quadratic.

**Fix.** An arrival for which the model has no room is held as during the overload, and so is each one after it. That can prolong the drain.

**Test.** `ArrivalBurstTest`.
