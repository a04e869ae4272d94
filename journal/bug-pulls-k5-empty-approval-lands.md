# The approval of an empty diff landed a commit

The journal admitted it, and a model reproduced it on Gitea 1.25.5 with a rename.

**Cause.** An approval's base was identified by name, and Gitea records no rename.

**Fix.** A name passes to another branch only if the child leaves its base or is closed with it. So a user's change of the base, or a reopening, voids approvals against other branches, on both hosts. Two pushes that the host records nowhere [remain undetectable](approved-diffs.md).

**Tests.** `GiteaTimelineTest.userWhoRetargetsOrReopensMayHaveReplacedTheBase`, `GitHubClientIT.changeOfTheBaseByAUserVoidsAStackedApproval`.
