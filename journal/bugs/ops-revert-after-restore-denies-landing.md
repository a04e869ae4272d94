# `revert` said "did not land" of a change whose edits are on the mainline

Models found two forms, as testers: a change that had landed after the backup and was submitted again, and a pull request that had landed inside another (`pulls-revert-denies-contained-landing`).

**Cause.** Both fail as `empty_diff`, and `RevertRoutes` had one answer for every verdict but a landing.

**Fix.** For `empty_diff` the refusal says that the edits may be on the mainline, and repeats the verdict's message, which names the commit or the change that has them. It does not revert that commit, which may hold other changes.

**Cost.** None.

**Test.** `FencedQueuesTest.revertOfAnEmptyChangeDoesNotDenyThatItsEditsHaveLanded`.
