# Regression tests of a stopped queue

Each test below was run with the named edit in a copy of today's code, and failed. The other tables have the remaining bugs of this kind.

| Bug | Test | Edit |
| --- | --- | --- |
| `builds-known-k23-fix-of-jobs-cannot-land` | `JobFileTest.onlyARepairLandsWhileTheFileIsInvalid` | The lander throws while the file is invalid |
| `client-slow-streams-exhaust-heap` | `SlowClientTest.largeResponsesShareABoundedMemory` | A response reserves no memory |
| `client-slow-log-readers-block-logs` | `SlowClientTest.stalledDownloadsOfALogDelayNoOtherReader` | 16 threads read the logs and write the responses |
| `client-sessions-block-probes-without-quorum` | `AuthenticatorTest.boundsTheSessionsThatWaitForAQuorum` | A limit 100 times as high |
| `k13-slots-stay-charged` | `LeaseProtocolTest.repeatedRestartsDoNotPostponeTheExpiryWithoutBound` | The logged silence is always 0 |
| `clients-log-of-running-build-says-passed` | `LiveLogsIT.theLogOfABuildWithJobsIsThatOfTheDecidingJob` | The package `logs` of abbdee61 |
| `client-exit-0-without-result` | `LauncherIT.failsIfItsOutputCannotBeWritten` | Errors of the writer are ignored |
| `k30-limits-omit-memory` | `LargeEntryCacheTest.readsALargeEntryOnceUntilTheLogIsTruncated` | No entry counts as large |
| A logged batch of 0.4 with oversized stacks | `OversizedStacksTest`, 2 of 3 | Entries of rules version 3 are not checked |
| `k37-wrong-conflict-named` | `ReportingTest.failureCommentNamesTheConflictingPullRequestAndTheFailingLines` | The former text |
