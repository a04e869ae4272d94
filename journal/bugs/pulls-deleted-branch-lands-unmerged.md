# A pull request landed just after its branch was deleted

A model found it as a tester, on Gitea 1.25.5.

**Cause.** Gitea closes it asynchronously, and until then reports `refs/pull/N/head` as its head, which mergeq took for a fork.

**Fix.** That state is an unmet requirement. A deletion between the last check and the push still lands, like a push in that interval. **Test:** `GiteaClientIT.pullRequestStopsQualifyingAsSoonAsItsBranchIsDeleted`.
