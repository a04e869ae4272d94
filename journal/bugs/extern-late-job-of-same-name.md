# A change landed before a required job existed

A model found it. On GitHub, one workflow's `test` passed while another's still waited for its `needs`. The change landed, and that job failed.

**Cause.** Workflows without a required job were ignored, but GitHub creates jobs late.

**Fix.** A pass needs the complete job list of every workflow of the push. See [the rules](../team-ci-verdicts.md).

**Cost.** On GitHub, a landing waits for workflows that are not required.

**Tests.** `GitHubCiIT.passWaitsForALateJobOfTheSameName`, `CiRunEvaluatorTest.requiredJobsDetermineTheResult`.
