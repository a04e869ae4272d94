# `revert` called a change reverted after an amended revert of its revert

Found by a model, as tester, on real processes. `cache` adds a file and a test, and is reverted. `git revert` of that revert lands, amended to omit the test. `mergeq revert cache` then said "already reverted", and the file stayed.

**Cause.** `EarlierReverts.isReverted` required that the commit which names the revert undoes all of it.

**Fix.** Such a commit also counts if it has only edits of the exact revert, or all its edits of one file. A message alone still proves nothing.

**Cost.** None.

**Test.** `RevertTest.revertsAChangeAfterAnAmendedRevertOfItsRevert`.
