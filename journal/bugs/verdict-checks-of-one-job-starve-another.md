# Repeated checks of one job kept a change from its verdict

A model found it with `tools/simulate-faults --jobs --seed 298`. A change failed in two jobs, and stayed pending while the first job's check ran without end.

**Cause.** Only the job that failed last is confirmed. While that had no check, no worker was trusted, so the checks of every job were repeated. The first job's took the only suitable slot each time.

**Fix.** Only the check of the job that failed last is repeated.

**Test.** That seed, which CI does not run. There is no unit test yet.
