# A restored change named the wrong commit

A model, as tester, found it. With merge commits, its verdict named the branch's commit.

**Cause.** The oldest matching commit was taken.

**Fix.** The verdict names the commit with the trailer, or else the oldest first-parent commit that reaches the branch.

**Test.** `RestoredQueueTest.recognizesChangeThatLandedAfterBackup`.
