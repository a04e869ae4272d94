# A removed queue left its branches

A model found it. A queue that was removed within 2 s of its last runs left their branches for ever.

**Cause.** Only its own pusher deleted them.

**Fix.** Any other queue of the repository deletes this cluster's branches whose queue is gone, and lists them again after a removal. Those of a repository's last queue remain.

**Cost.** One claim of the fence for each active queue after a removal.

**Tests.** `CiSimulationTest.branchesOfARemovedQueueAreDeletedButNotThoseOfAnotherCluster`.
