# A repository policy stopped the queue

A model found it as a tester, against a mock of GitHub. No real GitHub was available.

**Cause.** GitHub lists rules such as `repository_visibility` among a branch's rules, as responses recorded in public repositories show.

**Fix.** `GitHubApi.listBranchRules` omits the types `repository_*`, for the queue and for `connect`. **Test:** `GitHubClientIT.repositoryPolicyIsNoBranchRule`.
