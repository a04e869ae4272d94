# `verify` missed an exceeded budget, and `replay` reported a false duplicate

Found by a model.

**The budget.** On a busy cluster, `WorkerBudgetCheck` skipped every build without a recorded stop, because the workers' logs are read at different times. Such a build now counts until its worker's last record.
Test: `VerifyCommandTest.countsBuildOfBusyClusterUntilTheLastRecordOfItsWorker`.

**The duplicate.** The original records are gone. By reading, only `replay` can see two different paths as one: it removes other clients' changes from the assumptions, and an urgent change that is submitted by hand becomes a dependency of running builds.
The checker now skips the comparison for exactly those builds. A move ahead of another client's change also named an unknown successor.
Test: `ReplayLogTest.pathsThatDifferOnlyInAnotherClientsChangeAreNoDuplicates`.
