# A child of a resubmitted change had no parent

A model, as tester, found it. It landed the content of that change after it was cancelled.

**Cause.** A commit belonged to the first change that contained it, even after a revert.

**Fix.** A reverted commit belongs to no change, so the resubmission owns it (rule 3). The [rules for landed content](../landed-content.md) have the account and the cost.

**Test.** `RevertedContentTest.stacksChildOnResubmittedParent`.
