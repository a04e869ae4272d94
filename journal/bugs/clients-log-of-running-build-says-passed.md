# The log of a running build with jobs said `passed`

Found by a model, as tester. A build has a fast job that passes and a slow one that fails. `mergeq logs --build ID --follow` printed the fast job's log, which ends with `mergeq: passed`, and exited with status 0 while the build ran.
The verdict was not affected.

**Cause.** `LogUploadEndpoint` stored the first job's log under the build's id, before anything had decided the build. A coordinator that missed the upload of the failed job kept that log for good.

**Fix.** A build gets only the log of the job that decides it. `RecentBuildIndex` finds that job in the local event log, so reading a log still needs no leader. The copy under the build's id serves builds that are older than
the last 100,000 events, and is written only for a job that has decided the build, has failed, or is the last one without a pass.

**Rejected.** Asking the ledger whether the build runs before each read: stored logs would need a quorum, and the missed upload would remain.

**Test.** `LiveLogsIT.theLogOfABuildWithJobsIsThatOfTheDecidingJob`.

**Cost.** One more read of the state for each upload of a job's log. After 100,000 events, a build may have no log under its own id if its deciding job was lost, or if its last two jobs passed at the same moment. The jobs' logs remain.
