# A restored container failed as a conflict

A model listed this as a [limit](verdict-contained-fix-never-lands.md). A contained change lands after the backup. The restored queue finds it on the mainline, and its container, which edits the same lines again, fails as `merge_conflict`.

**Cause.** Only the completion of an intent rebased the containers. Their diffs still began before the landed commits.

**Fix.** The inspection of a move reads the commits that its landings list, and computes the remaining diff of each undecided change that has some of them. `RebaseAfterUpdate` follows `UpdateMainline` in the same log entry.
The search goes by commits and not by the recorded containers, because the backup may lack the contained change.

Commits that were pushed directly cause no rebase. Their later revert [is not checked](revert-of-direct-push-unchecked.md), so the rebased change could land without them.

**Cost.** A new command in rules version 6, and two git processes for each direct push while changes are pending.

**Test.** `ContainedBranchTest.restoredContainerLandsItsRemainingDiff`. Its two cases with squashed landings failed before.
