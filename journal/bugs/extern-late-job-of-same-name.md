# A change landed before a required job existed

A model found it. On GitHub, one workflow's `test` passed while another's still waited for its `needs`. The change landed, and that job failed.

**Cause.** Workflows without a required job were ignored, but GitHub creates jobs late.

**Fix.** A pass needs the complete job list of every workflow of the push. See [the rules](../team-ci-verdicts.md).

A host can also create a whole workflow late. A run with fewer workflows than the job's previous pass therefore stays open until a minute after its first was created.

**Cost.** On GitHub, a landing waits for workflows that are not required. A run of under a minute that really has fewer workflows waits for the rest of that minute.

**Limit.** No host announces the number of a push's workflows. A late one is still missed if all others end within that delay, and the previous pass did not have it either, or this leader has seen no pass yet.

**Tests.** `RunTrackerTest.passWaitsForAsManyWorkflowsAsThePreviousRunHad`, `GitHubCiIT.passWaitsForALateJobOfTheSameName`, `CiRunEvaluatorTest.requiredJobsDetermineTheResult`.
