# The restore procedure landed a commit that its author had replaced

Found by a model, as tester. After the backup, the author amended a secret away, and the new change cancelled the old one and landed. The branch then moved on, so the repeated submission was refused, and `confirm --all-queues` landed the old commit.

**Cause.** Only an accepted submission repeats such a cancellation, and the confirmation of all changes did not look at their branches.

**Fix.** It skips each change whose branch has another commit, is deleted or cannot be read, and names it in the new field `skipped`. `confirm ID` still confirms it. Recognizing the replacement by its author and time was rejected: a rebase can change both, and a wrong guess would fail a valid change.

**Cost.** One listing for each queue with unconfirmed changes. A change whose author has deleted or continued its branch needs its own confirmation.

**Test.** `FencedQueuesTest.confirmationOfAllChangesSkipsOneWhoseBranchHasMoved`.
