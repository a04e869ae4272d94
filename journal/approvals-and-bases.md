# An approval and a label belong to one base and one diff

## Problem
Four scripts of a model landed or built code that nobody had approved for that branch. The rules existed, but ran too late or too early, and a base was only a name.

## When the rules run
| Time | Option | Outcome |
| --- | --- | --- |
| Before a build | Accept the change as unconfirmed, and confirm it after a check | Rejected. It needs a further command for each pull request, and still uses up ids |
| | Give the analyzed change to the rules before `SubmitBranch` | Chosen. The reconciler remembers a refused analysis, so a poll does not repeat it |
| Before the intent | Always read the pull requests twice | Rejected. On GitHub a read costs a point and up to 3 s |
| | Read the members again if the preparation took over 1 s | Chosen |

## Which base
- A change of the base by anybody but mergeq voids all earlier approvals, also if the name returns. Gitea records the deletion of a base as such a change.
- A host may close the pull request instead. So after a reopening or a force-push, an approval counts only if the queue has recorded its branch since that approval.
  Voiding it after every reopening was simpler, but the recorded tips already cover that case exactly.
- After such a change of the base, the label counts only together with an approval against the new base, or if the old base was the branch of a queued or landed parent.

The cost is a new approval after a base was changed and changed back, and for a pull request that was approved and then reopened or force-pushed before its queue existed.
