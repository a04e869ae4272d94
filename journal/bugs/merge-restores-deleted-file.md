# An author's merge restored a deleted file

The model of the rules showed it. `git merge origin/main` in a child silently restored a file that its squashed parent had added and it had deleted.

**Cause.** Git takes the squashed commit for an independent addition.

**Fix.** Such a branch is refused, with the merge and the paths (rule 4). The [rules for landed content](../landed-content.md) have the account and the cost.

**Test.** `OwnDiffTest.refusesMergeThatRestoredDeletedFile`.
