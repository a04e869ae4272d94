# A build could use up its worker's memory and disk

A model listed it from the manual's limits.

**Cause.** Builds had the same priority for the kernel's OOM killer as the worker and the watchdogs, and the shipped unit had no limit. A build of many small processes, or one that
filled its `/tmp`, could so get the worker killed, with all its builds.

**Fix.** Each command starts with an `oom_score_adj` of 1,000, so the largest process of a build is killed first. The unit has `MemoryMax=90%` and no swap.

**Test.** `WatchdogTest.commandIsTheFirstVictimIfMemoryRunsOut` checks the setting. No OOM kill was exercised.

## What remains

- The victim can belong to another build, for which that counts like a flake. A limit for each build needs a delegated cgroup, and a size that nobody knows.
- A change that fills a disk which other programs have mostly filled waits instead of failing. On such a disk a valid change looks the same, and the problem names the remedy.
