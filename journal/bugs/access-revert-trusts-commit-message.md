# `revert` trusted commit messages

Models found both directions, as testers:

- `access-revert-trusts-commit-message`: a squashed message repeated "This reverts commit" from a branch that had undone its revert. `mergeq revert` called the change reverted.
- `pulls-repeated-revert-reverts-twice`: with merge commits, that line is only in the second parent. A repeated `mergeq revert` reverted again, and defined a function twice.

**Cause.** `RevertCalculator` searched the messages of first-parent commits for the line.

**Fix.** `EarlierReverts` counts a commit only if its diff has all edits that reverting the change on its parent gives. Candidates are the commits whose lines are the inverse of the change's, and those that name it, also in a merged commit. A partial revert no longer counts, so the rest is reverted. The change is in effect again only after a commit that both names and undoes the revert: one that restores the edits without naming it is another change.

**Cost.** A revert reads the patches of the later commits to the change's files. A revert without the line that is mixed with other edits is still found only if a second one would modify nothing.

**Tests.** `RevertTest.messageOfACommitThatDoesNotUndoTheWholeChangeIsNoRevert`, `findsRevertsInMergeCommits`.
