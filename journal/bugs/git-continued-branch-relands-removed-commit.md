# A continued branch landed a removed commit

A model that reviewed the [rules for landed content](../landed-content.md) found this regression. A change landed without the commit that a force-push had removed below it. The next change of that branch brought it back.

**Cause.** The removed commit was in no list, so it counted as an own commit.

**Fix.** A commit below a landed or pending change that no change holds was that change's base, and is no own commit.

**Test.** `RevertedContentTest.continuedBranchOmitsCommitThatForcePushRemoved`.
