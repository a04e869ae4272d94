# Two failed requests cost a child its approval

`ClusterResponseFaultIT` found it on Gitea.

**Cause.** A child's approval counts only if it left its parent's branch before the parent was closed. The completion gave that up after two immediate attempts.

**Fix.** It repeats the step with the reconciler's backoff, up to 12 times for each child. **Test:** `ReconcilerTest.parentIsMarkedMergedAfterItsChildWasRetargetedUnlessThatKeepsFailing`.

The next run passed on Gitea and failed on GitHub, which shows a merge at once. One failed request there made the parent's status say "Landed" while the child still had its base, and the
scenario approved it then. That status now waits for the same 12 attempts, unless the host refuses a step.
**Test:** `ReconcilerTest.mergedParentShowsItsLandingBeforeItsChildIsRetargetedOnlyIfThatKeepsFailing`.

**Cost.** While the host fails, a landed pull request shows that up to about a minute later.
