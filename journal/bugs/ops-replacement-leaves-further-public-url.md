# A further repository's `public_url` stayed on a removed coordinator

A model found it. After `replace-coordinator`, its only webhook and its links named the removed one.

**Cause.** Only `coordinator.yaml` was edited.

**Fix.** The files in `repositories/` are edited too.

**Cost.** None.

**Tests.** `ClusterCommandTest.publicUrlMovesOnlyFromARemovedCoordinator`.
