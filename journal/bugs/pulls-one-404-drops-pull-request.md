# One spurious 404 dropped a waiting pull request

A model found it as a tester, on Gitea 1.25.5 behind a proxy.

**Cause.** Status 404 counted as a deletion if the next request for the repository succeeded.

**Fix.** A second read must confirm it, also for a branch, a candidate of the head index and the dependencies. A base branch that has a tip but is not found counts as protected. **Test:** `AbstractResponseFaultIT` replaces each response by status 404.
