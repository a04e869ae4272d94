# Many edits counted as a revert

A model, as tester, found it. After 101 edits of a parent's file, its child failed with a conflict.

**Cause.** Each build and landing merged the squashed parent again to look for a revert, and assumed one after 100 commits.

**Fix.** Only an exact revert counts, and nothing is merged again (rules 2 and 3). The [rules for landed content](../landed-content.md) have the account and the cost.

**Test.** `OwnDiffTest.takesManyEditsForNoRevert`.
