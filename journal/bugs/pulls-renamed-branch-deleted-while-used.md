# A renamed branch was deleted while in use

A model found it as a tester, on Gitea 1.25.5.

**Cause.** An index of head branches followed `updated_at`, which a rename does not move.

**Fix.** The index only selects candidates, by name or by commit, and each is read again. Its first scan runs from the last page to the first, so a closed pull request shifts nothing past it. The parent repository and forks with open pull requests get an index too.

**Rejected.** Listing all open pull requests for each deletion takes quadratic time in a backlog.

**Test.** `GiteaClientIT.renamedBranchIsNotDeletableWhileAnotherPullRequestUsesIt`.
