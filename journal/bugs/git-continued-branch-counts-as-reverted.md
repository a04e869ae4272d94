# An earlier edit counted as a revert

A model, as tester, found it. The third change from one branch conflicted in a file that it did not touch.

**Cause.** Each build and landing merged the squashed parent again to look for a revert, and inspected commits from before that parent's landing.

**Fix.** Only an exact revert counts, and nothing is merged again (rules 2 and 3). The [rules for landed content](../landed-content.md) have the account and the cost.

**Test.** `OwnDiffTest.ignoresEditBeforeLanding`.
