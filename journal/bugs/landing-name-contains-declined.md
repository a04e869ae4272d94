# Every submission was refused if a URL or a branch contained "declined"

Found by a model, as tester.

**Cause.** `CommitPins` searched the whole output of a push for that word, and the output has the URL and the refs' names. Four other callers searched it likewise.

**Fix.** All use `PushRefusal`, which reads only the summary of a line with the flag `!`, without the names of refs.

**Cost.** None.

**Tests.** `PushRefusalTest.onlyTheSummaryOfARejectedRefShowsAHook`, `QueueSupervisorTest.acceptsBranchesInAQueueWhoseNameHasAWordOfARefusal`.
