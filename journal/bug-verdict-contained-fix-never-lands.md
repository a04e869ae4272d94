# The fix of the mainline was never built while a held change contained it

Found by a model, as tester. `feature` had the repair and a defective commit, and was held for the mainline. The repair, submitted alone, was held as [contained](bug-k37-contained-branch-fails.md).

**Cause.** Each waited for the other: the verdict of `feature` needs a repaired mainline.

**Fix.** A contained change is retried while all its containers are held, if it affects a broken target or a held change awaits it (`HoldRetries.mayEndOtherHolds`). The first retry has no backoff.
Any hold during the retry returns it to `contained`, and so does a replacement of its container. It therefore lands alone only with a pass, on a mainline that a later check still finds broken or as a prerequisite.

**Options that failed.** A release without a way back would land it behind its container after the repair, which applies its commits twice. Failing it as `empty_diff` leaves the mainline broken.

**Cost.** If it lands, the container is merged onto it like onto a cherry-pick, and fails as `merge_conflict` if it edits the same lines again. Rules version 4 stores `HoldHistory.containers`.

**Tests.** `HeldChangeTest.fixLandsAlthoughAHeldChangeContainsIt` and `containedChangeThatIsNoFixStaysBehindItsContainer`.
