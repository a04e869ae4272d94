# A deposed leader's abandonment hides a rollback of the git server

`tools/simulate-faults --git --seed 100` failed with "the remote has [c1, ...], but the queue confirms [c0, c1, ...]".

1. A leader pushes the intent at position 1, loses the reply, and is cut off.
2. The next leader reads the fence, and records the landing.
3. The git server moves back to before that push.
4. The deposed leader, which still tries to decide its intent, finds the fence that it expected. It pushes "abandoned", with position 1 and the old tip.
5. The leader fetches the old tip. The fence has the log's position, so it records a force-push instead of a rollback. Landing continues, and nothing names the lost change.

All of this must happen before the leader's next fetch, and while the deposed leader has not yet learned of the new term.

**Fix.** The fence also names a tip. If the mainline has not fast-forwarded, a fence with the log's position but another tip than the log's is a rollback.
`RemoteRollbackTest` has the case, and seeds 1 to 400 pass.

**A regression of that fix.** The claim of a new epoch keeps the fence's position and names the remote's tip. After a force-push and a restore of the cluster it therefore looked the same,
and the queue reported a rollback, whose `--push` would have restored the removed commits. A second reader found it. The rule now applies only once the epoch's claim is recorded;
`RemoteRollbackTest.restoredQueueFollowsForcePushThatPrecededItsClaim` has the case.
