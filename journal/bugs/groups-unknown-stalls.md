# Small random workloads stalled for good

Found by a model, as a tester. 21 of 600 did, at budgets of 1 to 4.

**Cause.** Nothing enforced progress.

**Fix.** [A guard](../progress-guard.md) outside the policy, and the removal of each cause that it showed. See [the policy](../progress-in-the-policy.md).

**Cost.** None that was measured.

**Test.** `SmallFarmProgressTest`, `ProgressGuardTest`.
