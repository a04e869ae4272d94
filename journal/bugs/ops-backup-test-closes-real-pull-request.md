# A test of a backup closed real pull requests

A model found it as a tester, against a mock of GitHub. The manual said to change only `repository.url`, so the test cluster kept its `code_host`. It landed on the copy, and closed the real pull request as landed.

**Cause.** Nothing checked that the code host has the landed commit.

**Fix.** A pull request stays open, with its branch and status, while the default branch that the host reports lacks a commit of the remote's mainline. The manual now says to remove `code_host` and the launcher.
URLs cannot be compared instead, because SSH and aliases give one repository many.

A test cluster that kept `code_host` still reported its progress and its failures on the real pull requests, until [a gate](ops-test-restore-writes-pull-requests.md) stopped that.

**Tests.** `ReconcilerTest.landingOnACopyOfTheRepositoryLeavesThePullRequestAndItsBranch`. `GiteaClientIT.tipOfTheBaseIsCurrentEvenIfGiteaMissesThePush` checks what the fix assumes of Gitea.

**Cost.** Two local git commands for each landed pull request, and a further read of one that was read just before its landing.
