# One push exceeded GitHub's limit of workflow runs

A model found it. With ten workflows for each push, GitHub's mock dropped those of 56 runs, which kept their slots.

**Cause.** A push was bounded in branches, but the limit counts workflows.

**Fix.** A push starts at most 400 workflows, by the largest number that one run has had. Until a run has been read, it has ten branches.

**Cost.** A new leader's first push is small, and ten workflows allow 40 runs every 22 s.

**Tests.** `GitHubCiIT.pushStaysWithinTheLimitOfWorkflowRuns`.
