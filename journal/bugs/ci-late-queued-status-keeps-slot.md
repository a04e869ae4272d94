# A late "queued" status reopened a passed check

A model found it. The run kept its slot until an administrator released it.

**Cause.** A last announcement always counted as a new attempt.

**Fix.** An announcement after a pass is ignored. After a failure it counts only if the CI has announced the first attempt too.

**Cost.** A rerun by hand of a passed check holds the slot only once it starts.

**Tests.** `CiRunEvaluatorTest.statusesDetermineThePhase`.
