# An underscore hid all trailers

A model, as tester, found it. After `RELEASE_NOTES: none`, git showed no trailer, and a child landed a removed file.

**Cause.** mergeq moved the line among the trailers, although git's keys have no underscore, and then asked git for the change id.

**Fix.** Trailers follow git's own rules, a scissors line is quoted, and mergeq reads its trailers without git's parser. The [rules for landed content](../landed-content.md) have the account and the cost.

**Test.** `OwnDiffTest.omitsLineThatParentRemovedAfterChildBranched` and `ChangeApplierTest.writesTrailersThatGitReads`.
