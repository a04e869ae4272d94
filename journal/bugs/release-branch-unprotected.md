# Any writer could overwrite the fence of a new release branch

A model found it by reading. A branch that matches a pattern gets a queue at once, but `connect` protected only the queues that existed when it ran.

**Fix.** For a repository with a pattern, `connect` also protects `mergeq/fence-*`, which covers the fence of every later branch.

**Still open.** The release branch itself has only the team's own rules until `connect` runs again. A push to it is recorded as a direct push, as on plain git.

| Option | Why not |
| --- | --- |
| Protect the branches' pattern | Gitea has one allowlist for creating and updating a branch, so nobody could create a release branch |
| Admit nothing until the branch is protected | It prevents no push, and the queue applies whatever rules the branch has |

**Cost.** One rule or ruleset. `disconnect` deletes only the fences that have a rule of their own, and leaves the others as unprotected branches.

**Tests.** `GiteaRepositoriesIT.noWriterCanPushTheFenceOfALaterReleaseBranch`, `AbstractSeveralRepositoriesIT.connectProtectsEachQueuesBranchAndAddsARepositoryWithoutARestart`.
