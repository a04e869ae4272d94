# The check of an earlier push released the changes that a force-push held

Found by a model, as tester. The change landed on its own pass while the rewritten mainline was unverified.

**Cause.** The verification of any push released all such holds, so that later pushes could not prolong them.

**Fix.** From rules version 4 on, that check must have been funded since the hold, and build one of the change's targets.

**Test.** `HeldChangeTest.checkFromBeforeAForcePushEndsNoHold`.
