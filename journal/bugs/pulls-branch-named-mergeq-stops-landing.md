# A branch named `mergeq` prevented the fence

A model found it as a tester, on Gitea 1.25.5.

**Cause.** `connect` did not check that git can create `mergeq/fence`.

**Fix.** On both hosts it names such a branch as `MISSING`, and protects the conflicting names. **Tests:** `GitHubClientIT.branchThatPreventsTheFenceIsNamedAndNothingIsLocked`, and the test of `connect` in `GiteaClientIT`.
