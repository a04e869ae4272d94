# The approval of an empty diff landed a commit

The journal admitted it, and a model reproduced it on Gitea 1.25.5 with a rename.

**Cause.** An approval's base was identified by name, and Gitea records no rename.

**Fix.** A name passes to another branch only if the child leaves its base or is closed with it. So a user's change of the base, or a reopening, voids approvals against other branches, on both hosts.

**Tests.** `GiteaTimelineTest.userWhoRetargetsOrReopensMayHaveReplacedTheBase`, `GitHubClientIT.changeOfTheBaseByAUserVoidsApprovalsAndTheLabel`.

## Three more ways to pass on a name

The child is approved empty against a scratch branch, which then gets the name of a clean parent.

| Sequence | Rule | Test in `ReconcilerTest` |
| --- | --- | --- |
| The queued parent is renamed, and the scratch branch takes its name | Only the parent's current name counts | `approvalCountsOnlyAgainstTheCurrentNameOfTheParent` |
| The same after the parent's merge, when Gitea no longer follows renames | mergeq must have retargeted the child before the parent was closed | `childMustHaveLeftItsBaseBeforeTheParentWasClosed` |
| The scratch branch lands as a pull request, and a clean one then takes its name | No other change may have landed from that name since the approval | `approvalIsVoidIfAnotherChangeHasSinceLandedFromABranchOfThatName` |

The cost is a new approval for a child that was not yet queued when somebody merged its parent on Gitea, or when [twelve attempts](pulls-failed-retarget-voids-approval.md) to retarget it failed.

## What stays open

The child's head is pushed to the parent's branch, the empty diff is approved, and a force-push restores the parent. If the host records neither push and the review's webhook is lost too, the child lands.
That takes three losses, a force-push, and a reviewer who approves a pull request without any change.

No check can tell this from an ordinary stack: every response of the host and every git object are then the same. Requiring positive evidence therefore means refusing the ordinary stack too.
The only such evidence is the review's webhook, and requiring it voids every stacked approval during a failover or with `--no-webhooks`. The [other options](../approved-diffs.md#two-pushes-without-a-record) are no better.
`GiteaHostIT.approvalOfAnEmptyDiffStillLandsIfItsWebhookIsLostToo` shows it.
