# A union entry landed twice

A model, as tester, found it. A child landed its parent's changelog entry a second time.

**Cause.** Each build and landing merged the squashed parent again to look for a revert, and a union merge always adds the lines again.

**Fix.** Only an exact revert counts, and nothing is merged again (rules 2 and 3). The [rules for landed content](../landed-content.md) have the account and the cost.

**Test.** `OwnDiffTest.doesNotRepeatUnionEntryOfParent`.
