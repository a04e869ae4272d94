# A signed-out session worked again

Found by a model, as tester. It came back after a restore, and after a move to a new coordinator.

**Cause.** Sign-outs lived in a file outside the log, which backups omitted and membership changes did not wait for.

**Fix.** Under rules version 4 a sign-out is a log entry and a history row, and a session's request waits for a read barrier. Each process commits the entries of the old files once. The file remains for rolling upgrades, and for diagnostic requests to a coordinator that restarts without a quorum. A backup cannot hold later sign-outs, so a restored cluster derives another session key, and accepts no earlier session.

**Test.** `SignOutIT.restoreOfAnEarlierBackupDoesNotReviveTheSession`. The script passes.

**Cost.** One more read barrier per request of a session, one permanent row per sign-out, and everyone signs in again after a restore.
