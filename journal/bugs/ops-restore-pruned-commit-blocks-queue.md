# A restored change with a pruned commit blocked the queue

A model, as tester, restored a backup with a change that had since failed, and whose commit the remote had pruned. Each of its builds retried the fetch for 2 minutes, and the changes behind it waited.

**Cause.** Only the lander knew that error, and it examined only changes that had passed.

**Fix.** In a restored or recovered queue, a new lander creates a trial commit for each change that was pending at its start, once that change has no dependencies and landing is not paused.
If the commit is missing, the change fails as it would at its landing. Shorter retries were rejected by reasoning, because a worker may read from a mirror that lags.

**Test.** `RestoredQueueTest.failsOnlyChangeWhoseCommitWasPruned`. The cost is one merge per such change after each election, in steps that have nothing to land.
