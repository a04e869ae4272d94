# A cache copied from another slot

A model, as tester, found two symptoms. Make took another slot's newer outputs for up to date and skipped a failing test, so a defect
landed. And dependency files that named another slot's checkout failed every build of a slot, for good.

**Cause.** A slot with an empty cache hard-linked another slot's, with its paths and modification times. [build-caches.md](../build-caches.md) had
rejected a shared checkout path for the same reason, and the copy reintroduced the problem.

**Fix.** Nothing is copied. A cache's validity stamp now holds its own directory as well as the boot id. That deletes every cache of release 0.4,
where a copy cannot be told from an original, and also a cache whose data directory was moved or copied.

**Tests.** `BuildIsolationTest.concurrentBuildSeesNoFileOfAnotherSlot` and `cacheOfRelease04IsDeleted`. The first replaces a test that required the copy.

**Cost.** Each slot, not each worker, builds cold until one of its builds has landed, and once more after the upgrade. Slots still exchange ccache's entries.

It was measured on a new worker with four slots, and a command that sleeps 6 s with a cold `$HOME` and 1 s with a warm one. Two changes landed in turn, and then 11 independent ones were submitted at once.
The two releases ran alternately on three cores of a machine with a load of 137 to 183, so the counts are more reliable than the times.

| Release | Cold builds of those changes, in three runs | Slot time of their passed builds |
| --- | --- | --- |
| 0.4 | 0 of 11, 0 of 12, 0 of 11 | 32.9, 34.8 and 32.4 s |
| 0.5 (081a7403) | 2 of 11, 2 of 12, 2 of 11 | 43.0, 48.5 and 41.2 s |

Those are the first builds of the slots that the earlier changes had not used. Warm builds held their slot for about 2.9 s in both.
