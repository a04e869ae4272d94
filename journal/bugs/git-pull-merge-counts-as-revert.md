# A merge by `git pull` counted as a revert

A model, as tester, found it. After a pull and a direct push, a landed parent's child failed with a conflict.

**Cause.** Each build and landing merged the squashed parent again to look for a revert, and followed only first parents, which lacked the landing.

**Fix.** Only an exact revert counts, and nothing is merged again (rules 2 and 3). The [rules for landed content](../landed-content.md) have the account and the cost.

**Test.** `OwnDiffTest.findsLandingOnSecondParent`.
