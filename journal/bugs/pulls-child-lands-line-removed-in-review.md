# A child landed a line that its parent had removed

A model, as tester, found it. The child started at the parent's first commit, and the parent's second commit removed a line of it.

**Cause.** Each build and landing merged the squashed parent again to look for a revert, and the missing line looked like one.

**Fix.** Only an exact revert counts, and nothing is merged again (rules 2 and 3). The [rules for landed content](../landed-content.md) have the account and the cost.

**Test.** `OwnDiffTest.omitsLineThatParentRemovedAfterChildBranched`.
