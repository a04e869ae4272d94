# A paused leader landed an abandoned push after a rollback (narrowed)

A model listed this as a [limit](../remote-rollback.md#limits). The queue then followed the push like a direct one, although its change had been cancelled.

**No client can prevent it.** Take a correct landing, and the same push after an abandonment and a rollback that undoes exactly that abandonment. The server has the same refs and receives the same bytes, so it answers alike, and the pause can follow the leader's last check.
Only a hook on the server that compares a deadline with its clock could tell them apart, and code hosts offer none.

**Fix.**

- The lander remembers the fences that its last 100 abandoned intents expect. If a listing shows one, it pushes a new fence. The window shrinks from the time until the next landing to one listing, which is 1 s in a busy repository without a code host.
  Comparing the fence after each change of it was not built, because it adds two git processes to every landing.
- If the push wins, its fence has a position of the log but a tip that the log lacks. That opens a rollback, so an administrator keeps or removes the commits before anything else lands.

**Cost.** Two more local git commands for each direct push.

**Tests.** `RemoteRollbackTest`: `fenceThatHasMovedBackAloneIsReplacedBeforeAPausedLeaderResumes` and `stopsAfterAPausedLeaderHasLandedAnAbandonedIntent` failed before. `pausedLeaderDoesNotLandAnAbandonedIntentAfterARollback` is still expected to fail.
