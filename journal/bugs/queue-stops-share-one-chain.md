# A slow stop in one repository delayed the start of all other queues

Found by a model, by reading. It was not reproduced on real processes.

**Cause.** Every new queue waited for one chain of all earlier stops.

**Fix.** `RepositoryStops` has one chain for each repository. A queue also waits for its predecessor of the same name, whose stop removes the health checks of that name.

**Cost.** None.

**Test.** `RepositoryStopsTest`, which tests only the new class.
