# A damaged pack failed a valid change

[mirror-repair.md](../mirror-repair.md) admitted it. A build command that read old history failed, and mergeq's own commands never met the damage.

**Cause.** Only errors of those commands started a check.

**Fix.** After a failed build, a worker verifies the checksums of its packs, for at most a tenth of the time. Damage empties the mirror and cancels the build. The report of such a failure waits for one read of the packs. Searching the build's log was rejected, because a command can hide git's errors.

**Test.** `DamagedRepositoryTest.damagedPackThatOnlyCommandReadsDoesNotCountAgainstChange`.
