# A learner once stalled after a failed download (open)

Known from [link-faults.md](link-faults.md), and still not reproduced. In the source of a fork of SOFAJRaft, a failed heartbeat resets the replicator's state while it still holds the snapshot's reader. A probe in that state throws `already has a snapshot reader`, which one tester saw logged. I found no sequence in which that also stops the download from ending, so it may not be the cause.

`ReplicatorWatchdog` replaces a replicator whose peer has not advanced for 10 s, which `SnapshotTransferTest` covers.
