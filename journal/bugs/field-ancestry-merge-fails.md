# A merge that only records ancestry could not land

A model, as tester, found it. With merge commits, `git merge -s ours` and an empty commit failed as `empty_diff`.

**Cause.** Only trees were compared.

**Fix.** With merge commits, a change is empty only if it also has no new commit. It has no targets of its own, so it is built on all.

**Test.** `AuthorMergeTest.landsBranchWithoutEditsOnlyAsMergeCommit`.
