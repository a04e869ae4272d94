# `submit` in a clone landed another repository's branch of the same name

Found by a model, as a tester, on real processes. It needed a clone of a repository without a queue that the user may read.

**Cause.** `QueueChooser` checked nothing if no remote matched.

**Fix.** The command then sends the clone's commit as `expected_commit`: that of the remote-tracking branch, of the local branch, or from `git ls-remote`. A refusal of every such clone would have broken forks, aliases and scripts that run in an unrelated clone. A clone whose remotes lack the branch, or do not answer within 5 s, still submits unchecked, as outside a clone.

**Cost.** In a fork, a stale remote-tracking branch is refused until `git fetch`.

**Test.** `QueuesIT.cloneOfUnknownRepositorySubmitsOnlyItsOwnCommit`.
