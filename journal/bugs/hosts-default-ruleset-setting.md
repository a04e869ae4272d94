# GitHub's default ruleset setting stopped the queue

A model found it as a tester, against a mock of GitHub. No real GitHub was available.

**Cause.** `require_extra_approval_for_unattributed_changes` is on by default, and was unknown. GitHub's GraphQL schema and rulesets in public repositories confirm it: a pull request that Copilot opens for no person needs one more approval, if any is required. The failed `connect` had also locked the default branch already.

**Fix.** No field says whether a pull request is attributed, so one by an App needs the extra approval unless `reviewDecision` is `APPROVED`. `connect` protects branches last, and only while all else is satisfied. An unknown setting still stops the queue, because it may restrict a merge.

**Tests.** `GitHubClientIT.extraApprovalIsRequiredOnlyOfAnApp` and `branchThatPreventsTheFenceIsNamedAndNothingIsLocked`.
