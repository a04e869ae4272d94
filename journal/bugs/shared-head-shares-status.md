# A pull request without a queue hid the landing of its head

A model found it. Of two labelled pull requests with one head, one landed, and its status became "Not queued yet".

**Cause.** A status belongs to a commit.

**Fix.** The landing stays, and names the other pull request. One that can still enter a queue replaces it as before, because its author needs the reason.

**Cost.** None.

**Tests.** `PullRequestRouterTest.pullRequestWithoutAQueueKeepsTheLandingOfItsHeadVisible`.
