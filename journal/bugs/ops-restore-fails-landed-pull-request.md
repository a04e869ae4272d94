# After a restore, a landed pull request failed as empty

A model found it as a tester. A pull request entered and landed after the backup, and the cluster was lost before the host showed it as merged. It was submitted again, and failed as an empty diff.

**Cause.** An empty attempt inherited only a landing of which the queue had a record.

**Fix.** It also inherits a landing whose trailers on the mainline list its head, if the edits are still there.

**Still open.** Its stacked child needs a new approval. That approval counts only with the parent's own commits and its record of pushes at the submission, which the restore has lost.

**Cost.** One search of the mainline since the branch's base, for each empty pull request.

**Tests.** `ReconcilerTest.pullRequestWhoseLandingARestoreHasLostIsMergedUnlessItWasReverted`.
