# A child landed a reverted parent that other commits had replaced

A model that reviewed the [rules for landed content](../landed-content.md) found two cases.

| Case | What landed |
| --- | --- |
| A parent is reverted, and lands again as a cherry-pick without one file. Then its child is submitted | The child and the omitted file |
| A revert of the revert restores only some lines of each file. The parent is submitted again with a fix | Only the fix |

**Cause.** The rules knew two states, landed and reverted. In both cases the parent is partly on the mainline, and the history does not
tell whether the rest is missing on purpose.

**Fix.** The branch is refused, at submission and before the push (`ReapplicationFinder`).

- A commit after the revert applies the parent again if it repeats a hunk of the landing in the same file, or has the author, time and
  subject of one of its commits. Lines without a letter or digit do not count, and neither does a commit that is itself reverted.
  A hunk of one line must be equal: a review showed that `return null;` in a new function was enough for a refusal.
  A hunk that was applied in another form needs no rule, because the merge conflicts.
- An inexact revert of a revert is compared with the exact one. It is complete unless a hunk of that difference only takes back lines
  of the parent. If the exact one conflicts, every line must return.

Refusing after any later edit of the parent's files would be simpler, but would refuse most resubmissions in busy files.

**Cost.** A resubmission is refused if an unrelated commit has made one of its edits since the revert, such as the same import. It reads
the paths of each commit since the revert, and the patches of those that share one.

**Tests.** In `RevertedContentTest`: `refusesChildOfRevertedParentThatLandedAgainWith`, `refusesBranchAfterRevertOfRevertThatRestoresSomeLines`
and `failsPendingChildIfItsRevertedParentLandsAgainAsOtherCommits`. `landsRevertedParentAgainAfter` has the branches that must still land.
