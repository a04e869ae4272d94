# A stacked child landed before its parent failed

A model found it as a tester, on Gitea 1.25.5.

**Cause.** A child that shares no commit with its parent was unrelated to it in the queue, and the check before landing only kept the two out of one push.

**Fix.** The submission makes the parent the stack parent, so the child is built on it and fails with it. The check before landing also requires that the parent has landed, also for a child that is already retargeted. **Test:** `ReconcilerTest.childWaitsForAPendingParentThatIsNotInTheSamePush`.
