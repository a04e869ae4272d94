# A new revert's pull request showed the status of an earlier one

Found by a model, as tester. After a revert and its revert, another `mergeq revert` opened a pull request that said "Landed".

**Cause.** `RevertPusher` reused the commit on the surviving branch unless the mainline had it, which it never has after a squash. Statuses belong to commits.

**Fix.** It also replaces a commit that a landing lists. Any other new pull request of a squashed commit still shows the old status until it is labelled.

**Cost.** One local search for each repeated revert.

**Test.** `RevertTest.pushReplacesACommitThatWasSquashed`.
