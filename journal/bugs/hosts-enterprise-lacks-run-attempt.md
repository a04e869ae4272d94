# Nothing was queued on GitHub Enterprise Server, and no problem showed

A model found it as a tester, on a mock. No real Enterprise Server was available.

**The field.** Every read named `WorkflowRun.runAttempt`, which that schema lacks. After that error, queries omit it. The attempt then comes from the REST API, and only for two runs of one name and one suite that did not overlap.
Without the attempt, a failed job would block for ever after its rerun. Using REST everywhere would spend requests that github.com does not need.

**The silence.** Only the poll of labels could raise a problem. Now the poll of the settings raises it too, and five consecutive failures to read or update one pull request raise `pull_request_stuck`.
That is a new kind, because `code_host_unavailable` tells every change that it cannot land.

**Tests.** `GitHubClientIT.onlyARepetitionReplacesAFailedJob`, `ReconcilerTest.pullRequestThatStaysUnreadableIsReportedUntilItIsRead`.

**Cost.** The client of release 0.5 does not know the new kind, and fails while it is reported.
