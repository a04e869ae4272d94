# Groups that timed out were formed again

Found by a model, as a tester. Sixteen valid changes were still pending after 64 builds.

**Cause.** Only passes taught durations, a timeout counted as a defect, and a pass reset the count of failed groups.

**Fix.** A timeout limits the size of later builds. See [the policy](../progress-in-the-policy.md).

**Cost.** A hanging change in the largest recent group limits the size to that of the largest recent pass.

**Test.** `OverloadProgressTest.groupsThatTimeOutAreGivenUp`.
