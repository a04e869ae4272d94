# A 17th unreadable pull request stopped all landing

The journal admitted it, and a model reproduced it on Gitea 1.25.5.

**Cause.** The limit of 16, which protects the rate limit, applied to all unreadable pull requests together.

**Fix.** It applies to one call, and the next call continues behind them. On GitHub, failed queries slow the reads instead. An error while one pull request is checked before landing now blocks only that one. **Test:** `ReconcilerTest.readablePullRequestIsReachedBehindAnyNumberOfUnreadableOnes`.
