# One lost reply left a landed branch forever

A model found it as a tester, on Gitea 1.25.5.

**Cause.** The status that marks a finished completion was also written after a failed step.

**Fix.** That interim status has another text, and a transient failure to retarget a child repeats the completion. **Test:** `ReconcilerTest.landingIsCompletedWhicheverReplyIsLost` and `mergedParentShowsItsLandingBeforeItsChildIsRetargetedOnlyIfThatKeepsFailing`.
