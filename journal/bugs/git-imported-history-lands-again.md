# Squashed commits of an imported history landed again

A model, as tester, found it. A branch merged an unrelated repository and landed squashed. The next merge of that repository restored a file that the mainline had deleted.

**Cause.** The mainline was read only since the branch had left it. An imported history never did, so its landing was not among those commits.

**Fix.** For a branch with a root commit, `CommitGraph` starts before the landings that list that commit or have its author time. The check of
[the author's merges](../landed-content.md) then refuses the merge that restored the file. Reading the whole mainline was rejected: its messages may not fit in the heap.

A second model found that this check refused updates by `git subtree`, whose merge moves the files. It now skips a merge of unrelated
histories that has none of the edits of git's own merge.

**Cost.** Git searches the whole mainline twice for such a branch, at its submission and at its landing.

**Test.** `OwnDiffTest.recognizesLandedCommitsOfImportedHistory` and `landsUpdateOfHistoryThatWasImportedIntoDirectory`.
