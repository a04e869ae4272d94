# A merge commit brought back removed commits

A model, as tester, found it. After a force-push, the next merge commit reached the removed history again.

**Cause.** Nothing checked what the second parent adds to the mainline.

**Fix.** With merge commits, a change is held if it contains a commit that is not its own and has not landed (rule 5). A branch that is submitted later, and contains a removed landing, is refused. The [rules for landed content](../landed-content.md) have the account and the cost.

**Test.** `RevertedContentTest.holdsChangeWhoseParentForcePushRemoved` and `refusesBranchOfLandingThatForcePushRemoved`.
