# A pattern silently skipped a branch with a long or non-ASCII name

Found by a model, as a tester, on real processes. The refusal blamed the user's rights.

**Cause.** The route reported only that the queue does not exist.

**Fix.** It names the limit, and so does the manual. Such a branch still gets no queue, because its name becomes part of refs and directories.

**Cost.** None.

**Test.** `QueueSupervisorTest.refusalNamesTheLimitOnTheBranchesOfAPattern`.
