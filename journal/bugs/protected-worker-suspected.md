# `FaultScheduleIT` failed on an overloaded machine

Found by a model. The protected worker was suspected. No log of that run remains, and two runs at a load of about 100 on 32 cores had no such suspicion.

The test divides the suspicion timeout by 10, to 1 s, but not the worker's heartbeat interval of 0.5 s or the 2 s after which it leaves a silent coordinator. By reading, two things then suffice:

- The worker, or the follower that relays its heartbeats, does not run for about 1 s while the leader does.
- An election lasts over 2 s, so the worker moves to the killed coordinator, which listens again but cannot renew yet. The schedule resets that connection only until the restart begins.

Both are correct suspicions of a silent worker. With the default of 10 s, neither causes one.

A successor that only counted the resets of the protected worker's link could not fail for a stall, but a second reader, a model, found it weaker. So the test keeps its assertion, schedule, seed and timings, and also
requires that this link is reset in each fault, while the other worker's never is. It can still fail if a process stalls for 1 s.

**Test.** `FaultScheduleIT.protectedWorkerIsNeitherTargetedNorSuspected`.

A second successor asserted "never suspected" only on request, and checked its steps without a clock. It was undone, together with a longer `--idle-timeout` in `CiJobsIT`, because CI would have checked less.
