# A stack's child failed instead of being cancelled

Found by a model, as tester, after `mergeq disconnect` and after the deletion of a release branch.

**Cause.** The callers reverse the pending submissions to cancel children first, but those came from a hash map.

**Fix.** `readSubmissionLog` returns them in the order of acceptance. No command reads that list, so no result changes.

**Cost.** A full read sorts the pending changes.

**Test.** `BranchSubmissionTest.listsPendingSubmissionsWithParentsFirst`.
