# Deleting a release branch landed its backport on `main`

A model found it. Gitea moved the pull request to `main`, and it landed there with the release branch's commits.

**Cause.** A label outlived the base for which it was added.

**Fix.** It then needs a new label, or an approval against the new base. See [the rules](../approvals-and-bases.md).

**Cost.** A further label where no approval is required.

**Tests.** `ReconcilerTest.labelForAnotherBaseNeedsAnApprovalAgainstTheNewOne`, `GitHubClientIT.changeOfTheBaseByAUserVoidsApprovalsAndTheLabel`.
