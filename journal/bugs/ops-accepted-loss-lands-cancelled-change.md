# An accepted loss did not pause landing

Found by a model, as tester. After the operator deleted `raft/recovering` on a majority, a change whose cancellation was lost landed. That path raised the epoch, but recorded no loss.

**Fix.** It records a loss as [`recover`](recover-keeps-discarded-cursor.md) does. The erased node knows no time, so the first peer with a log that it polls supplies one. A time of 0 would have expired every cursor.

**Test.** `DamagedStorageTest.damagedMajorityWaitsUntilTheLossIsAccepted`, with `EpochTest.lossOfMajorityPausesLandingIfCancellationsMayBeLost`.

**Cost.** The operator must resume landing.
