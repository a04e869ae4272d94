# A further repository's keys had absolute paths

A model found it. Once the coordinator's directory had moved to its machine, that repository's queue could not start.

**Cause.** Only paths below `repositories/` were written as relative ones, but the keys are beside it.

**Fix.** All paths below the coordinator's directory are relative.

**Cost.** A file that release 0.6 wrote keeps its absolute path until it is edited.

**Tests.** `RepositoryCatalogTest.keyMovesWithTheCoordinatorsDirectory`.
