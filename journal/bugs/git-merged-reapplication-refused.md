# A branch that merged a revert and its revert was refused

A model found it in a review. A parent lands and is reverted, its child merges the mainline, the revert is reverted, and the child merges again.

**Cause.** Because of the second merge, the landing counted as a descendant of the parent's commits. The
[check of the first merge](../landed-content.md#rules) then expected the revert to remove them from the branch.

**Fix.** The commit that last added the content counts as their descendant, here the revert of the revert. The check of the second merge
now also notices if it restores a file that the child deleted.

**Test.** `RevertedContentTest.checksMergesOfRevertAndOfItsRevert`.
