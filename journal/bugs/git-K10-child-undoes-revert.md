# A pending child undid its parent's revert

A model, as tester, reproduced it. The manual admitted it.

**Cause.** Each landing restored the reverted bases of its change.

**Fix.** The child fails, and lands with its parent only if it is submitted again (rule 5). The [rules for landed content](../landed-content.md) have the account and the cost.

**Test.** `LandedContentTest.childDoesNotUndoRevertOfItsParent`, which replaces a test of the opposite.
