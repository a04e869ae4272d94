# After a restore, a branch that merged another queue's branch was refused

Found by a model, as tester. The refusal claimed a force-push that had never happened.

**Cause.** A restored queue took every own commit with a change id and the queue's committer for a removed landing.

**Fix.** A commit that the recorded tip of another queue of the repository reaches is exempt from that inference. The records of force-pushes still apply to it.

**Cost.** Such a submission fetches the other queues' tips.

**Test.** `RevertedContentTest.restoredQueueAcceptsALandingOfAnotherQueuesBranch`.
