# One flake let a broken mainline fail a valid change

Found by a model, as a tester. The verdict cited a flake on `api`, a check of `api`, and failures on the broken `cart`.

**Cause.** After four failures, the second one needed no common target, and so no check.

**Fix.** A check must have passed on a target of each failure. See [matching evidence](../matching-evidence.md).

**Cost.** A defect that fails another target in each build needs a check of each.

**Test.** `FailureAssessorTest.failuresOnAnotherTargetRepeatOneOnlyAfterTheirOwnCheck`, `HistoryCheckerTest`.
