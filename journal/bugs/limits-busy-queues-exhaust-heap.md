# Backlogs in 24 queues exhausted the heap

**Found by** a model that tested the documented limits on real processes.

**How it showed.** At a budget of 8,000, 24 queues with 300 changes on 400 shared targets filled the 2 GiB heap, at a quarter of the admission limit, and did so again after a restart.

**Cause.** Each queue's planner had its own limit of about 120 MB. The model of groups had a limit on its changes, but none on their pairs.

**Fix.** [One limit for all planners](../planner-memory.md).

**Tests.** `ModelMemoryTest.busyQueuesShareOneLimitAndLeaveRoomForAnother` and `boundsTheModelOfGroups`. Without the limit they retain 90 and 168 MB instead of 13 and 8.
