# Steady direct pushes kept a hold after a force-push from being retried

A model, as tester, listed it as a lead. A force-push held a change and broke its target. The change was the fix, and stayed held while other targets received direct pushes.

**Cause.** Such a hold was not retried while any check of a direct push ran. Those checks omit broken targets, so none of them could end it.

**Fix.** A change on a target with a fault is retried after its backoff, whichever checks run (`HoldRetries.isAwaitingPushCheck`).

**Test.** `HeldChangeTest.pushesToAnotherTargetDoNotProlongTheHoldOfAForcePush`.
