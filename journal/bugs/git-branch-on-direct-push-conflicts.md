# A branch on a direct push conflicted with the older tip

A model, as tester, found it. A fast-forward failed as `merge_conflict` while the lander slept.

**Cause.** The submission used the remote's tip, and its builds the tip that the queue had recorded.

**Fix.** The submitting coordinator records the push itself. If an open intent prevents that and the branch contains the push, the request gets a retryable error. Such a submission takes one more fetch. Waiting for the lander was rejected: `min_push_interval` has no upper limit.

**Test.** `DirectPushTest.buildsBranchOnDirectPushThatLanderHasNotSeen`.
