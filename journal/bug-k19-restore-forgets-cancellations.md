# A restore forgets later cancellations (open)

Known from [stale-requests.md](stale-requests.md). A backup cannot hold what follows it, and a restore is for the case in which no disk does. Only a record outside the coordinators could list those
cancellations, such as a ref on the remote per cancellation. That would make `cancel` depend on the remote, and a simulated cluster has none, so it was not built. A deleted pin is no such record: the leader deletes it later, and also for a failed or landed change. Landing stays paused until an operator resumes it.

`RecoveryIT.restoreStartsANewEpochFromTheBackup` asserts the pause and the loss of later requests.
