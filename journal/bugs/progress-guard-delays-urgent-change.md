# The progress guard kept an urgent change behind a slow build

Found by a model, as a tester. It also reported a stall. No release had this.

**Cause.** The timeout followed only the recent passes, and the guard ignored urgency.

**Fix.** The timeout allows for the slowest running build, and an urgent change is the front of the queue.

**Cost.** None that was measured.

**Test.** `ProgressGuardTest.slowBuildMakesNoChangeOverdue` and `urgentChangeIsServedFirst`.
