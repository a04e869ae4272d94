# A renamed file landed again

A model, as tester, found it. A child brought back a file that its parent had added and a later change had renamed.

**Cause.** Each build and landing merged the squashed parent again to look for a revert, and took the rename for one.

**Fix.** Only an exact revert counts, and nothing is merged again (rules 2 and 3). The [rules for landed content](../landed-content.md) have the account and the cost.

**Test.** `OwnDiffTest.followsRenameOfLandedFile`.
