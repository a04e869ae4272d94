# A recovery without a majority did not pause a queue that seemed idle

Found by a model, as tester. The operator repeated a lost submission and its cancellation, and the change landed between them.

**Cause.** `LeaderTerm.createEpochCommands` paused only the queues with pending changes, although the survivor's log cannot tell which queues had any.

**Fix.** After a possible loss it pauses every queue and pattern.

**Cost.** Such a recovery always needs `mergeq resume`, as the manual already said.

**Test.** `EpochTest.lossOfMajorityPausesLandingIfCancellationsMayBeLost`, whose idle case had expected landings.
