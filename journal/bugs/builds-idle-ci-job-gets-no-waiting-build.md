# A running CI job idled beside waiting builds

A model, as tester, let the CI system start only one job. That job ran one build and exited as idle, while two builds waited.

**Cause.** Waiting builds were moved only to permanent workers that accept all of a platform's jobs. And the ledger funded the oldest job session, whether or not its job had started.

**Fix.** A waiting build is moved if any worker or started job has a free slot for its job. Under rules version 4, a started job gets builds before a session without one.
`JobSessionsTest` and `JobClaimTest.buildsPreferAStartedJobToAnOlderSessionWithoutOne` show it.

**Cost.** One field of the session. A build still waits a tenth of `start_timeout` before it moves.
