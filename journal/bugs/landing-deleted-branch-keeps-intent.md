# A deleted branch kept its queue's work from ending

Models found three forms, as testers:

| Name | Effect |
| --- | --- |
| `landing-deleted-branch-keeps-intent` | An open intent stayed open, so its changes could not be cancelled |
| `ops-restored-change-cannot-be-cancelled` | After a restore, the queue never took its fence, which cancellations wait for |
| `landing-restore-deleted-branch-stops-all` | For the same reason it never adopted its CI branches, which all builds of the cluster wait for |

**Cause.** Every listing of the fence threw without the branch, and every fetch of a fence also fetched the branch.

**Fix.** Abandonments and claims use `RemoteRefs.readRefsWithOptionalMainline` and `Mirror.fetchFences`. A new epoch records its claim at the known tip once a dry run confirms that the branch is gone. The leader keeps trying an adoption although the queue has an earlier error. The default queue still claims nothing without a default branch, which rather means a wrong URL.

If the whole repository is gone, no fence can be moved, and nothing tells that from an outage. An administrator then decides with `queue remove --force`, which ends the intent, the changes and the CI runs in the log entry of the removal. While the queue shows no error of its remote, the command refuses to end an intent or a CI run; a second reader, a model, found that it had cancelled changes whose push was in flight.

**Cost.** If the change had landed after the backup, and somebody pushes the deleted branch again after the cancellation, the branch has a cancelled change.

**Tests.** `LandingIntentTest.abandonsIntentWhoseBranchWasDeleted`, `FencedQueuesTest.restoredQueueOfADeletedBranchCanBeEmptiedAndRemoved` and `restoredQueueOfARepositoryThatIsGoneIsRemovedAsTheRefusalAdvises`.
