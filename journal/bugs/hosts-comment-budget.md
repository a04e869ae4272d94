# Rereads used up the hourly limit of comments

A model found it as a tester, against a mock of GitHub. No real GitHub was available.

**Cause.** A permit was taken before the search for an existing comment.

**Fix.** Only a written comment counts, and known comments are not searched again. **Test:** `GitHubClientIT.onlyWrittenCommentsCountAgainstTheHourlyLimit`.
