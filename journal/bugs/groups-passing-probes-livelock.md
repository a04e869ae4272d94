# Passing probes repeated without end

Found by a model, as a tester. On one slot, two probes alternated while nothing landed.

**Cause.** The bound on probes counted only failures, and probes outranked admissions.

**Fix.** Every finished probe counts as a setback, and the oldest change gains weight. See [the policy](../progress-in-the-policy.md).

**Cost.** None that was measured.

**Test.** `SmallFarmProgressTest.passingProbesOfSuspectedConflictsEnd`.
