# A change that a merge discarded counted as landed

A model suspected this, and tests confirmed two cases.

| Case | Result in release 0.5 | Now |
| --- | --- | --- |
| `git merge -s ours` of a pending change is pushed to the mainline | The change is marked as landed, because the mainline reaches its commit | It is marked only if the merge modifies one of its files. Otherwise it fails before its push, with the command that copies it |
| A squashed change contains such a merge of another branch | Its trailers list that branch's commits, so a later fix on that branch lands alone | That branch is refused if the landing modifies none of the files of its commits |

Refusing such a merge in a squashed change was rejected: authors also use it to replace their own rebased commits without a force-push.

**Limit.** A merge that discards a change and also edits one of its files looks like a resolution of a conflict.

**Test.** `AuthorMergeTest.marksChangeAsLandedOnlyIfPushedMergeHasItsEdits` and `LostEditTest.refusesBranchWhoseCommitsALandingDiscarded`.
