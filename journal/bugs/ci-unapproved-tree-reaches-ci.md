# A pull request without a valid approval reached the CI

A model found it. Its tree was pushed and executed, and only then was it withdrawn.

**Cause.** The rules that need the analyzed diff ran after the submission.

**Fix.** They run before it. See [the options](../approvals-and-bases.md).

**Cost.** None. Such a pull request no longer uses up an attempt's id.

**Tests.** `ReconcilerTest.approvalOfADiffThatHidesEditsIsVoidAndCausesOneAnalysisButNoChange`.
