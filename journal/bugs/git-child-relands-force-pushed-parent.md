# A pending child landed what a force-push had removed

A model, as tester, found it. A purged file returned with the child of the change that had added it.

**Cause.** A landing that the mainline did not reach counted as reverted, and was restored.

**Fix.** The child is held until the content returns or it is rebased (rule 5). The [rules for landed content](../landed-content.md) have the account and the cost.

**Test.** `RevertedContentTest.holdsChangeWhoseParentForcePushRemoved`.
