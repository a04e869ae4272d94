# `add-coordinator` could not be repeated

Found by a model, as tester. After an interruption, the command counted the new peer's own addresses as taken. It now ignores them, and creates the new directory last, so a repeated `replace-coordinator` also chooses the same name. If the cluster refuses a name as removed, because its directory was deleted, the command takes the next.

**Tests.** `ClusterCommandTest.interruptedAdditionChoosesTheSameCoordinatorAgain`, `MembershipIT`. The scripts pass. No cost.
