# A rewrite of all history stopped landing

A model, as tester, found it. One pending stack child kept the rewrite from being recorded.

**Cause.** Each build and landing merged the squashed parent again to look for a revert, against a mainline that shared no commit with it.

**Fix.** The only merge uses a base that the branch itself reaches. The [rules for landed content](../landed-content.md) have the account and the cost.

**Test.** `RevertedContentTest.landsChildAfterRewriteOfWholeHistory`.
