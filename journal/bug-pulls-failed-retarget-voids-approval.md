# Two failed requests cost a child its approval

`ClusterResponseFaultIT` found it on Gitea.

**Cause.** A child's approval counts only if it left its parent's branch before the parent was closed. The completion gave that up after two immediate attempts.

**Fix.** It repeats the step with the reconciler's backoff, up to 12 times for each child. **Test:** `ReconcilerTest.parentIsMarkedMergedAfterItsChildWasRetargetedUnlessThatKeepsFailing`.

**Cost.** While the host fails for a child, its parent shows as merged up to about a minute later. Its status names the landed commit meanwhile.
