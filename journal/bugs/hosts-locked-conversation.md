# A refused comment kept the label forever

A model found it as a tester, against a mock of GitHub. No real GitHub was available.

**Cause.** Every failure of a step was repeated before the later steps could run.

**Fix.** `OptionalSteps` skips a status, comment, retargeting or deletion that the host refuses with a 4xx status, or six times with status 500. A rate limit with status 403 is no refusal. **Tests:** `ReportingTest.refusedCommentDoesNotKeepTheLabel`, `GitHubClientIT.commentOnALockedConversationIsRefused`.
