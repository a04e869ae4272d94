# A change failed on the jobs that its dependency replaced

Found by a model, as tester. The verdict came between the landing and the new jobs.

**Cause.** They were two log entries.

**Fix.** They are one. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `JobFileTest.changeBehindAnEditDoesNotFailOnTheOldJobs`.
