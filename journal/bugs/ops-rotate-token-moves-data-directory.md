# Commands rewrote whole configuration files

Found by a model, as tester. `rotate-token` replaced `~/mergeq-data` with the operator's home, so the coordinator restarted empty. It also replaced `users_file` with a private copy, which let revoked workers and deleted users back in.

**Cause.** Commands saved a parsed configuration, whose paths were already resolved on the operator's machine.

**Fix.** `ConfigEditor` applies only the difference between two parsed configurations to the file's own nodes. `rotate-token`, `connect`, `disconnect`, `add-worker`, `remove-worker` and the user commands use it. An edit also follows a symbolic link, and keeps the owner.

**Tests.** `ClusterCommandTest.rotationChangesOnlyTheTokens`, `addedWorkerKeepsThePathsAndCommentsOfTheTemplate`, `userCommandsKeepCommentsAndSymbolicLinks`. Both scripts pass.

**Cost.** Indentation and line ends are still normalized. 
