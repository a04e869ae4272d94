# Defective urgent changes were probed without end

Found by a model, as a tester. On one slot, all 17 changes were pending after 80 builds.

**Cause.** Probes, which decide nothing, outranked the builds of a change that cannot be held.

**Fix.** Such a change gets only builds of its own. See [the policy](../progress-in-the-policy.md).

**Cost.** None that was measured.

**Test.** `OverloadProgressTest.defectiveUrgentChangesFail`.
