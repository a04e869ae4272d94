# A child repeated its parent's function

A model, as tester, found it. A child defined its parent's function a second time, without any revert.

**Cause.** Each build and landing merged the squashed parent again to look for a revert, and next to another edit the insertion applied again.

**Fix.** Only an exact revert counts, and nothing is merged again (rules 2 and 3). The [rules for landed content](../landed-content.md) have the account and the cost.

**Test.** `OwnDiffTest.doesNotRepeatInsertionOfParent`.
