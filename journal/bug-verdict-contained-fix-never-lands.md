# The fix of the mainline was never built while a held change contained it

Found by a model, as tester. `feature` had the repair and a defective commit, and was held for the mainline. The repair, submitted alone, was held as [contained](bug-k37-contained-branch-fails.md).

**Cause.** Each waited for the other: the verdict of `feature` needs a repaired mainline.

**Fix.** A contained change is retried while all its containers are held, if it affects a broken target or a held change awaits it (`HoldRetries.mayEndOtherHolds`). The first retry has no backoff.
Any hold during the retry returns it to `contained`, and so does a replacement of its container. It therefore lands alone only with a pass, on a mainline that a later check still finds broken or as a prerequisite.

**Options that failed.** A release without a way back would land it behind its container after the repair, which applies its commits twice. Failing it as `empty_diff` leaves the mainline broken.

**Two regressions of the first fix,** which a second reader found on real processes:

- The container's diff still starts before the landed change, so a valid container failed as `merge_conflict` if a later commit edited the same lines. The analysis now records whether the later commits leave the contained change's files alone.
  Otherwise the retry fails that change as `empty_diff` and names the remedy, as release 0.4 did at the submission. Giving the container a new base would need a new analysis of an accepted change.
- A contained child was awaited, and its contained parent was never retried. The held stack descendants now count too.

**Cost.** Rules version 4 stores `BranchSubmission.separableChanges` and `HoldHistory.separableContainers`. The analysis reads two more diffs for each container.

**Tests.** `HeldChangeTest.fixLandsAlthoughAHeldChangeContainsIt` and the other `contained*` tests there, and `ContainedBranchTest.isSeparableOnlyFromAContainerThatLeavesItsFiles`.
