# A lost reply and a deleted branch opened a rollback whose remedies failed

A model, as tester, found this in [the fix of torn pushes](landing-torn-push-reported-landed.md). The problem named the commit `0000000`, and both advised commands waited a minute and failed.

**Fix.** The problem says that the branch was deleted. `rollback --accept-loss` succeeds at once, after which the queue can be removed, and `--push` says to push the branch first. Confirming the landing without a rollback was rejected, because a server that has crashed can also hide a damaged ref for a while.

**Cost.** None.

**Test.** `LandingIntentTest.unconfirmedPushToADeletedBranchCanBePushedOnceTheBranchReturns`.
