# A skipped job hid a failed job of the same name

A model found it as a tester, against a mock of GitHub. No real GitHub was available.

**Cause.** The run with the highest id replaced every other one with its name, App and workflow, also a sibling job of the same workflow run.

**Fix.** A skipped run replaces nothing. Within one workflow run, a job replaces another only in a later attempt, and only if it started after the other had ended. Public reports disagree on whether the rollup keeps earlier attempts, so both cases work. Sequential jobs of one name in a repeated attempt cannot be told from a repetition.

**Test.** `GitHubClientIT.onlyARepetitionReplacesAFailedJob`.
