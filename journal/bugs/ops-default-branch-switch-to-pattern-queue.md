# After a switch of the default branch, the advised removal was refused

Found by a model, as a tester, on real processes. `queue remove` said that the queue would return.

**Cause.** It lacked the pattern's exception for the default branch.

**Fix.** Both use `PatternExpander.isEligibleBranch`. The queue is not removed automatically, because `default` would then land on a branch that the pattern's pause or window covered.

**Cost.** None.

**Test.** `QueueSupervisorTest.queueOfAPatternCanBeRemovedOnceItsBranchIsTheDefault`.
