# The defective changes of a long backlog fail slowly (open)

Found by a model, with `fault-tests/run random` on `abbdee61`, seed 1. After 30 minutes of faults, 6,534 changes were pending. The scenario allows 1,700 s to drain them, and ended with about 2 still pending, so its records were not verified.

The last of the 11,312 landings came about 12 minutes before that end. The remaining changes all failed: the last 120 took 748 s, with about 60 of 800 slots in use at first, and under 10 at the end. Each of them had been held, as a suspect or behind a held prerequisite.
In four samples, a change had failed builds early, waited 5 to 9 minutes without a build, and got its verdict from one more round. By inference they conflict, and each waits for the verdicts of the earlier ones. None of the 120 had reached the limit of lost builds.

Other jobs used the cores in the last minutes, but the nearly empty slots rule out a lack of CPU as the cause. No fix was attempted, for lack of time.

**Test.** Only that scenario shows it, and it is expected to fail.
