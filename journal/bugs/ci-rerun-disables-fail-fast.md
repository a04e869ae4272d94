# A rerun by hand refuted a correct `--ci-fail-fast`

A model found it as a tester, in the unreleased fix of `ci-options-break-budget`. After a rerun of a failed first stage had passed, the second stage started. mergeq distrusted the option, and failed runs kept their slots.

**Cause.** A rerun was recognized only by a new URL.

**Fix.** A run refutes the option only if its stopped check is still stopped and has reported no progress since. Nothing else was tried. It has no cost.

**Test.** `CiRunEvaluatorTest.rerunUnderTheSameUrlIsRecognized`.
