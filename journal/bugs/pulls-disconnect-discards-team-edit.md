# `disconnect` undid a later edit of an allowlist

A model found it as a tester, on Gitea 1.25.5.

**Cause.** It compared only the fields that `connect` wrote, but its undo also disables the teams and deploy keys.

**Fix.** `connect` records those fields too, and the account's permission. Records of earlier releases lack them. **Test:** the test of `connect` in `GiteaClientIT`.
