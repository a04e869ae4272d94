# Jenkins' failures counted as lost runs

A model found it. A broken mainline was never recognized, and its repair got no run.

**Cause.** `warning` counted as skipped, and `error` as cancelled.

**Fix.** Both are failures, subject to their descriptions. See [the rules](../team-ci-verdicts.md).

**Cost.** An `error` with an unknown description still gives no evidence.

**Tests.** `CiRunEvaluatorTest.statusesOfJenkinsAndBuildbotAreParsed`.
