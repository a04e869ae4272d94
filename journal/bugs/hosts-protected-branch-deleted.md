# A release branch that a ruleset protects was deleted

A model found it as a tester, against a mock of GitHub. No real GitHub was available.

**Cause.** Only the rule `PULL_REQUEST` counted as protection, and the App bypasses the others. mergeq deleted the branch, and landed its pull requests on the default branch.

**Fix.** The rules for deletions, updates, checks and the like count too, and so does an unread page of rules. Counting every type would disable stacks in organizations that require signatures on all branches. **Test:** `GitHubClientIT.branchThatARuleProtectsIsNotDeletable`.
