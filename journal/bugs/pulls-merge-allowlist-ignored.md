# `connect` lifted the merge allowlist silently

A model found it as a tester, on Gitea 1.25.5.

**Cause.** It added the queue's account to the list, and every writer can queue.

**Fix.** An existing merge allowlist without that account is `MISSING`, with the consequence. An administrator accepts it by adding the account. On GitHub, adding the bypass was already such a manual step.

**Rejected.** Requiring the labeller to be on the list: after `connect`, the list holds the queue and those who may merge in an emergency, so nobody else could queue.

**Test.** `GiteaClientIT.connectLocksNothingWhileABranchOrAnAllowlistIsInTheWayAndDisconnectKeepsATeam`.
