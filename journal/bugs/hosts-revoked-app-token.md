# An invalidated App token was used for 40 minutes

A model found it as a tester, against a mock of GitHub. No real GitHub was available.

**Cause.** Nothing invalidated the cached token.

**Fix.** Status 401 discards it, and the request is sent once more with a new one. git gets that token within 5 s. Its age is now measured on the wall clock. **Test:** `GitHubClientIT.invalidatedTokenIsReplaced`.
