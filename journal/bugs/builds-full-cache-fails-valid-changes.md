# mergeq's own caches filled a worker's disk

Found by a model, as tester. On a disk of 48 MiB, 6 of 12 valid changes failed as `build_failed`. The check found its output in the cache, and passed.

**Cause.** Nothing limited the caches, checkouts or mirror, and no worker read its free space.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Problem |
| --- | --- |
| A configured limit per cache | Nobody knows the right value, and it covers neither checkouts, the mirror nor other programs |
| Delete the oldest files of a cache | Tools keep databases and stamp files that must agree. A slot's cache is evicted whole |
| Report every failure on a full disk as `lost` | Checks that pass from a cache make eight losses a verdict |
| Report it as `cancelled` | A change that fills every disk then blocks its dependents for ever |
| Blame the slot with the most files | A build may delete its files when it fails, and valid builds that only exceed the disk together would never finish |
| Evict below a reserve; repeat a build alone; compare it with the mainline | Chosen. `DiskGuard` has the steps, and `DiskResource` the limits |

- The reserve is a share of the space that other programs leave. A fixed one would empty the caches before every build on a disk that stays nearly full.
- A failure on a nearly full disk is not enough, because a defect could then never fail there. Nor is the error text, which tests print. Either the disk is
  full in a sample, or it is low and the log names the error.
- Tests also print `Disk quota exceeded`. At first that text sufficed, and a tester's broken mainline then lost every build. No sample shows a quota, so the worker now tries to allocate 1 GiB and 256 files.
- Two workers may share a disk. The space of a build that runs alone is therefore the least sum of the free space and the worker's own files, not the free space at its start.
- The mirror is emptied only if it is large and has grown since it last held the mainline alone. Otherwise a disk that stays full would cause a clone every few seconds.
- A build's log moves to the heap when its file cannot be written. All logs on the heap would take 1 MiB per slot, of 256 MiB.

## Results

Real workers on ext4 disks of 48 MiB, one run each.

| Scenario | Result |
| --- | --- |
| The tester's script; the same with two workers and a budget of 4; the same with 2,500 files per build | All 12 changes land |
| Another program keeps the disk full for 50 s, during which the worker restarts | Both changes wait under `worker_disk_full`, and land 5 s after the space returns |
| A change writes until the disk is full, and leaves or deletes its file | It fails in 5 and 4 s, and the next change lands |
| A change uses up the inodes | The same, in 14 s |
| A change's commit exceeds the disk | The same, in 93 s |

## What remains

- A build that exceeds a quota and then deletes over 1 GiB looks like any failure. [Briefly full disks](brief-full-disk-fails-valid-change.md) are detected. No real quota was tested.
- A change that fills a disk waits with the problem, instead of failing, if other programs leave less than half of it and less than 16 GiB, or if it writes outside the data directory.
- While a build runs alone, the worker's other slots wait for up to two builds.

**Tests.** `FullDiskTest`.
