# In a clone, the first submission to a pattern's new branch was refused

Found by a model, as a tester, on real processes. The queue appeared only with the next listing, up to 2 minutes later.

**Cause.** `QueueChooser` required the queue to exist.

**Fix.** It accepts any name below one of the clone's patterns, and the coordinator decides.

**Cost.** None.

**Test.** `QueuesIT.cloneSubmitsToTheQueueOfANewBranchAtOnce`.
