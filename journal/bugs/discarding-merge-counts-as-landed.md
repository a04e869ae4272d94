# A merge that discarded a change but edited its file marked it as landed

A model listed this as a [limit](git-discarded-change-counts-as-landed.md).

**Cause.** `LandingRecognizer` compared only the paths of the merge and the change.

**Fix.** For a merge that has the change's head as a parent and differs from git's own result, it applies the change to the merge's tree again. If that modifies a file without a conflict, the merge lacks edits, and the change fails before its push with the command that copies it. A file in which either merge conflicts counts as resolved by the author.

**Cost.** Up to two more merges for such a direct push.

**Test.** `AuthorMergeTest.pushedMergeThatEditsAFileOfAChangeLandsItOnlyWithItsHunks`.
