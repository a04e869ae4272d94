# A build without a prerequisite confirmed one flake

Found by a model, as a tester. Of 72 valid changes, up to nine failed.

**Cause.** A failure on a tree that lacked a landed change counted as the second one, and `VerdictAttempt` built such a tree on purpose.

**Fix.** Both failures must have assumptions that held, and the repetition includes the changes that are expected to land. See [matching evidence](../matching-evidence.md).

**Cost.** 16% of p99 on `mixed`, which three changes of the policy have recovered within the noise of few seeds.

**Test.** `FailureAssessorTest.failureWithoutAPrerequisiteDoesNotConfirmAFlake`, `FailureDecisionTest.supportingBuildMustNotBeRefutedOnItsFailedTarget`, `HistoryCheckerTest`.
