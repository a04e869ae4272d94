# A change was confirmed as landed although the mainline never had it

Found by a model, as tester. The git server died between the two renames of the atomic push, after the fence's. `submit --wait` printed `landed`, and the queue took the missing commit for a force-push.

**Cause.** `IntentPusher` read the outcome of an unconfirmed push from the fence alone. Git's file backend is atomic only while its process lives.

**Fix.** Once the fence has moved, the pusher looks for the intent's last commit on the mainline, and confirms an absence with a dry run against the server that takes pushes.

| Fence | Mainline | Outcome |
| --- | --- | --- |
| Any | Has the commit | Landed. Before, a push that moved only the mainline was abandoned, and its changes could be cancelled until the next inspection |
| The landing's | Lacks it | One log entry completes the intent and opens a rollback. The verdicts have `lost: true` from their first read, and an administrator runs `rollback --push` or `--accept-loss` |
| Another | Lacks it | Abandoned |

| Option for the second row | Result |
| --- | --- |
| Abandon the intent, and land again | Rejected. A landing with a lost reply and then a force-push leaves the same refs, so this would restore a secret that an operator has removed (`doesNotRepeatPushAfterRewind`) |
| Keep the intent open, or abandon it and pause | Rejected. `submit --wait` would wait without a message, and the former needs a second kind of rollback in the state machine |
| Complete it with a rollback | Chosen. It needs no new rules, so it also works during an upgrade |

The fence of builds needs no change, by reading. If only it moves, the runs count as pushed and keep their slots, like runs whose branches somebody has deleted. If only branches appear, `BranchPusher.listReleases` finds their commits and releases nothing.

**Cost.** An abandonment takes one more dry run. A torn push stops its queue until an administrator decides, and so does a force-push that removes a landing whose reply was lost. The event log and notifications report the landing, and then the problem.

**Tests.** `LandingIntentTest`: `pushThatMovesOnlyTheFenceIsNeverConfirmed`, `pushThatMovesOnlyTheMainlineLandsBeforeAChangeCanBeCancelled`, `rewindIntoAnUnconfirmedPushLosesOnlyTheRemovedMembers`. `tools/simulate-faults --git` tears one landing in ten, and the planted bug is `lander-trusts-fence-alone`.
