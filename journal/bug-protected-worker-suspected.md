# `FaultScheduleIT` failed on an overloaded machine

Found by a model. The protected worker was suspected. No log of that run remains, and two runs at a load of about 100 on 32 cores had no such suspicion.

The test divides the suspicion timeout by 10, to 1 s, but not the worker's heartbeat interval of 0.5 s or the 2 s after which it leaves a silent coordinator. By reading, two things then suffice:

- The worker, or the follower that relays its heartbeats, does not run for about 1 s while the leader does.
- An election lasts over 2 s, so the worker moves to the killed coordinator, which listens again but cannot renew yet. The schedule resets that connection only until the restart begins.

Both are correct suspicions of a silent worker. With the default of 10 s, neither causes one.

**The test was wrong,** because it failed on a correct suspicion. Its successor has the same schedule, seed and timings. It requires that no fault targets the protected worker, and that its link to the coordinator is reset
in each fault, while the other worker's never is. A stall cannot change that. Only `fault-tests/run git` still shows that the resets let a build run to its timeout.

**Test.** `FaultScheduleIT.protectedWorkerIsNeverTargetedAndLeavesEachFaultyCoordinator`.
