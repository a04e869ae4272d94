# A cancelled snapshot download can stop a coordinator (open)

Found by a model, when the script of [`raft-link-fault-blocks-snapshot`](bug-raft-link-fault-blocks-snapshot.md) failed once on the final code. In 106 further runs it failed once more, on cores that five clusters shared, and that run kept its log.
The coordinator that downloaded a snapshot across a failing link exited with `cannot store the downloaded snapshot: ClosedByInterruptException`. The other two are not involved. A restart after this exit was not tried.

**Cause, by that log and by reading.** The download's thread is interrupted while it stores the snapshot, probably because SOFAJRaft cancels the download for a repeated request.
`VerifyingSnapshotStorage.DownloadWriter.close` reports every `IOException` as an error of the disk, which stops Raft. Release 0.4 has the same code.

**Not fixed.** No fix was tried, because no time remained for a full test run. Reporting the exception as a cancellation is not clearly safe: the interrupted `close` may already have replaced the local snapshot.
Storing the snapshot on a thread that no cancellation interrupts should be.

**Test.** None yet. That script shows it in about 1 of 50 runs.
