# After `disconnect`, a status still said "Queued"

A model found it. The change was cancelled, and its author waited.

**Cause.** The changes are cancelled only when no reconciler runs any more.

**Fix.** The command itself replaces the pending status of every labelled pull request. Cancelling first and waiting would have needed a running cluster.

**Cost.** One read and one write for each such pull request.

**Tests.** `ReconcilerTest.disconnectionEndsThePendingStatus`.
