# A restore forgot later cancellations

Known from [stale-requests.md](../stale-requests.md). A change that was cancelled after the backup landed once the operator resumed. So did one whose
[landing a force-push had removed](git-landing-removed-before-restore.md), if the remote had pruned it.

**Cause.** The restored queue took "pending in the backup" for "pending now". It was long argued to have no fix, because a backup cannot list what follows it.
That was the wrong question: the queue need not know the answer, if it asks somebody who does.

**Fix.** `RequireConfirmation` marks every undecided change, and holds it. `ConfirmChanges` clears the mark, and `QueueOrder` returns the change to its index.
A restore sends the first, and so does a recovery that has lost a majority. A recovery that claims to lose nothing can still continue from an old disk; if the fence's position
is ahead of the log when the new epoch records it, the state machine holds the changes then. The new epoch records that position before it raises its own.
The first version followed the mainline first, which counted as one position, so that one lost landing hid a lost cancellation (`FenceGuardTest.recoveryFromAnOldDiskHoldsChanges`).

These options were compared by reasoning, and only the last was built.

| Option | Why not |
| --- | --- |
| A ref on the remote for each cancellation | `cancel` would depend on the remote, and a simulated cluster has none |
| A deleted pin as the record | The leader deletes it later, and also for a failed or landed change |
| `resume` confirms everything | It is the old behaviour under another name. The documented steps would still land a cancelled change |
| Keep the changes in the graph, and only block their landing | One absent submitter would block every conflicting change |
| Only a hold reason, without a mark | A contained change, or one with a rewrite conflict, has a second reason that must outlast the confirmation, and the reverse |
| A mark and a hold: chosen | |

- A repeated submission confirms, because `submit --wait` would otherwise wait without end. The routes do that, not the state machine: a release reads all held changes,
  so a batch of 1,000 repeated submissions must be one command. A cluster that has never had an epoch skips the read.
- A member of the open intent is marked but stays in the graph, so that a landing that did happen keeps its build. It is held when the intent is abandoned.
- `restore` raises the rules version itself. Otherwise a backup of an earlier release could not be held before its first leader's commands.
- A shadow queue is not held. It lands nothing, and nobody would confirm its changes.

**Tests.** `ConfirmationTest`, `ConfirmationRoutesTest`, `FencedNodeTest.changeThatWasCancelledAfterTheBackupIsHeldUntilItIsSubmittedAgain`,
`EpochTest.onlyTheLossOfAMajorityHoldsChangesUntilTheyAreConfirmed`, and the audit's restore scenario.

**Cost.** A restore of submitted branches needs one more step. A confirmed change loses its passed builds.
With 50,000 changes, 10,000 of them on one target, the hold took 0.5 s and the confirmation of all 1.9 s, in one run on a busy machine. But each verdict took 36 ms and each single
confirmation 45 ms meanwhile, because `HoldManager` and `ContainedChanges` scanned all held changes. [An index](../feature-interactions.md#the-index-of-held-changes) has removed that.

**What remains.** A pull request confirms its change if the cluster was lost after a `mergeq cancel` and before it had removed the label.
A recovery under an earlier rules version, during an upgrade, only pauses.
