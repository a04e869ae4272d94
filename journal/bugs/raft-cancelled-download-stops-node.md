# A cancelled snapshot download stopped a coordinator

Found by a model, when the script of [`raft-link-fault-blocks-snapshot`](raft-link-fault-blocks-snapshot.md) failed once on the final code. In 106 further runs it failed once more, on cores that five clusters shared, and that run kept its log.
The coordinator that downloaded a snapshot across a failing link exited with `cannot store the downloaded snapshot: ClosedByInterruptException`. The other two are not involved. A restart after this exit was not tried.

**Cause, from the source of SOFAJRaft 1.4.1.** A new term or a newer snapshot cancels a download; a repeated request, the first guess, does not.
`LocalSnapshotCopier.cancel` interrupts the download's thread, so a sync throws. It also cancels the future on which `join` waits, so the next download starts in the same
directory while that thread still runs. `DownloadWriter.close` reported the exception as `EIO` on the latest download, which stops Raft.

**Fix.** The future ignores the cancellation. `cancel` still ends the running transfer and skips the other files, and `join` now waits for the thread.
A cancelled download may be stored without being loaded, as after a crash; the next request for that index loads it.

Reporting the exception as a cancellation was rejected, because the interrupt can fall between the rename and the update of the storage's index.
Storing on another thread would have left the other syncs interruptible, and two downloads in one directory.

**Test.** `SnapshotTransferTest.cancellationWhileADownloadIsStoredIsNoDiskError` holds the storage's lock to cancel at that point.
