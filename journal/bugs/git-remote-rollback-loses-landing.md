# A remote's failover lost a landing that the queue still confirmed

Found by a model, as tester.

**Cause.** Every tip that lacked the recorded one counted as a force-push.

**Fix.** See [remote-rollback.md](../remote-rollback.md).

**Tests.** `RemoteRollbackTest`, `FencePositionTest`, and the fault simulation.

**Cost.** One push of the fence per direct push that no landing follows, and one more listing of two refs per direct push. A deliberate mirror push now needs `mergeq rollback --accept-loss`.
