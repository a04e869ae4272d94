# A queued pull request stayed pending after `disconnect`

A model found it as a tester, on Gitea 1.25.5.

**Cause.** Only the check before landing cancelled it, so its branch failed as part of a pending change.

**Fix.** `StaleChangeCanceller` cancels such changes when a coordinator first leads, after the mainline was inspected. It does the same for branches after `connect`. **Test:** `ShadowScenario`, in `GiteaStatusIT`.
