# A disk that filled and emptied between two samples failed a valid change

A model listed it from the limits of [the guard against full disks](builds-full-cache-fails-valid-changes.md). The command deleted its files when it failed, and printed no error.

**Cause.** A sample starts `stat`, so it was taken only once a second.

**Fix.** A further thread reads the free blocks with one system call. It sleeps for as long as a writer of 16 GiB/s would need to use them up, from 1 ms to 1 s. So the
readings get closer as the disk fills, and one falls into the last 256 MiB, which count as full.

**Other options.** Requiring the second failure on another worker does not help where all workers have the same disks.

**Cost.** One sleeping thread for each build. It wakes once a second above 16 GiB of free space.

**Limits.** Inodes are still read once a second. A quota, and a single `fallocate` that is refused, leave no trace in the free space, so they count only with an error text.

**Test.** `FullDiskTest.diskThatFillsAndEmptiesWithoutAnErrorTextFailsNoChange`, with a simulated disk.
