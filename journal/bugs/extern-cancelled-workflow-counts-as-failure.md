# Cancelled workflows failed a valid change

A model found it. A summary job with `always()` failed after each cancellation, and two of them failed the change.

**Cause.** A failed job counted whatever its workflow's conclusion.

**Fix.** A failure that follows a cancelled job counts only if the workflow is not cancelled. See [the rules](../team-ci-verdicts.md).

**Cost.** Such a failure is reported only at the workflow's end.

**Tests.** `GitHubCiIT.summaryThatFailsAfterACancellationIsNoEvidence`.
