# An approval survived the recreation of its base

A model found it. A release branch was created again one commit earlier, and the old approval landed that commit.

**Cause.** The base was compared by name, and the new queue's first tip stood for the tip at the approval.

**Fix.** See [the rules](../approvals-and-bases.md#which-base).

**Cost.** A new approval after a base was changed and changed back.

**Tests.** `ReconcilerTest.approvalBeforeAReopeningCountsOnlyIfTheBaseIsOnRecordSince`, `GitHubClientIT.changeOfTheBaseByAUserVoidsApprovalsAndTheLabel`.
