# The fix of the mainline was never built while a held change contained it

Found by a model, as tester. `feature` had the repair and a defective commit, and was held for the mainline. The repair, submitted alone, was held as [contained](k37-contained-branch-fails.md).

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

## The container is rebased (rules version 5)

A valid fix still failed as `empty_diff` if its container edited the same files again. An urgent contained change was never built while its container was not held
(`verdict-urgent-contained-fix-waits`).

**Fix.** Every contained change may now land first: as a retry, when it is urgent, or when its container was accepted after it. After that push, and before its completion, the lander computes
each container's own diff on the new tip, with the code that checks a diff before a push. `RebaseChange` replaces the payload and discards the builds that had the former one.
The container keeps its id and position. One push never has both changes.

| Option | Result |
| --- | --- |
| Append the contained commit to the container's base commits | Not built. Its trailers would no longer equal its own commits, so a restored queue would not recognize its landing |
| Compute the other payload at the submission | Not built. It is wrong once a second contained change has landed |
| Make the container a stack child | Not built. It would fail with a part that it repairs |
| Rebase only if the former diff gives another tree | Built first. It saved the container one build, but that diff landed the contained change again after its revert, and after a force-push had removed it |
| Refuse `urgent` with the remedy | Built first, and removed with the rebase |

A restored queue [rebases it too](restored-container-false-conflict.md).

**Tests.** The `container*` tests of `ContainedBranchTest`, `HeldChangeTest.containedFixLandsAlthoughItsHeldContainerEditsItsFilesAgain`,
`QueueOrderTest.urgentContainedChangeLandsInAPauseAndItsContainerAfterIt`.
