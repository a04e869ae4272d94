# A new child landed a squashed parent that a force-push had removed

[landed-content.md](../landed-content.md) listed it as undecidable. A change lands squashed, and a force-push removes it, perhaps because
it has a secret. A child of its branch that is submitted afterwards landed the parent's commits too.

**Cause.** Only the mainline was asked what had landed. The queue's history still has the parent's commits.

**Fix.** Once a force-push has been recorded, `RemovedLandings` reads the landed changes back to the last one before the branch's fork
point. It refuses a branch with an own commit that one of them holds and that no landing on the mainline lists. A branch whose head is
that of the removed change is accepted, so that authors can repair an accidental force-push.

An index from commits to changes would need a new stored format, and would lack the changes of earlier releases. A ref to each removed
tip would keep the secret on the remote.

**Cost.** After the first force-push, each submission runs one more git command, and reads one record per landing since its fork point.

**Tests.** `RevertedContentTest.refusesChildOfSquashedParentThatForcePushRemoved` and `landsRemovedStackThatIsSubmittedAgain`.
