# A child listed a parent whose content it lacked

A model that reviewed the [rules for landed content](../landed-content.md) found this regression. The child merged its parent's landing, then its revert, and landed. The parent's resubmission then landed only its fix.

**Cause.** The reverted commit counted as the child's own, although the second merge had removed its content.

**Fix.** A commit that the branch merged with its unreverted landing is not its own. Only such a landing counts as a descendant of its commits, which also ends a false refusal of a branch that merged the landing and the revert at once.

**Test.** `RevertedContentTest.landsParentAgainAfterChildThatMergedItsRevert` and `landsChildThatMergedLandingAndRevertAtOnce`.
