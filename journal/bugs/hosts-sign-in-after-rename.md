# Nobody could sign in after a rename

A model found it as a tester, against a mock of GitHub. No real GitHub was available.

**Cause.** The sign-in had its own HTTP code, which followed no redirect.

**Fix.** It uses `JsonClient`. **Test:** `AccountVerifierTest`, whose repository is renamed.
