# A cache copied from another slot

A model, as tester, found two symptoms. Make took another slot's newer outputs for up to date and skipped a failing test, so a defect
landed. And dependency files that named another slot's checkout failed every build of a slot, for good.

**Cause.** A slot with an empty cache hard-linked another slot's, with its paths and modification times. [build-caches.md](build-caches.md) had
rejected a shared checkout path for the same reason, and the copy reintroduced the problem.

**Fix.** Nothing is copied. A cache's validity stamp now holds its own directory as well as the boot id. That deletes every cache of release 0.4,
where a copy cannot be told from an original, and also a cache whose data directory was moved or copied.

**Tests.** `BuildIsolationTest.concurrentBuildSeesNoFileOfAnotherSlot` and `cacheOfRelease04IsDeleted`. The first replaces a test that required the copy.

**Cost.** Each slot, not each worker, builds cold until one of its builds has landed, and once more after the upgrade. Slots still exchange ccache's entries.
