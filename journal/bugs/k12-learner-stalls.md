# A learner stalled after a failed download

Known from [link-faults.md](../link-faults.md): the leader released its snapshot reader, the download failed, and no second one began.

**Cause.** In SOFAJRaft 1.4.1, a rejected probe or append calls `resetInflights`, which releases the reader and ignores the pending responses, but keeps the state. If an installation began
while that request was in flight, because the log was compacted meanwhile, the state stays `Snapshot`. Every later installation is then ignored as a duplicate, until a heartbeat fails.
That is why pauses and resets never reproduced it: a failed heartbeat cures it.

`already has a snapshot reader` is the opposite mismatch. A failed heartbeat sets the state `Probe` during an installation, and the next probe throws. The installation's response still repairs that.
If the probe came from a heartbeat's response, the exception also skips the next heartbeat's timer, for good. This second case comes from reading.

**Fix.** The library creates its replicators itself, so they cannot be subclassed. `ReplicatorState` recognizes both states under the replicator's lock, and the leader replaces such a replicator within 250 ms, or 30 s after a lost timer.
The timeout for a log that does not advance remains, and is 5 minutes during an installation, so that it cannot cancel the verification of a large download.

**Test.** `SnapshotTransferTest.replicatorIsReplacedIfAProbeIsRejectedDuringItsInstallation` forces the order on the real library. It once passed without the fix, probably because a heartbeat failed,
so `replicatorInTheStateSnapshotWithoutAReaderIsReplaced` holds the state until the replacement.

**Cost.** Three more private fields are read by reflection.
