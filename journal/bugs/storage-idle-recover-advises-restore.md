# A recovery of an idle queue advised a restore

Found by a model, as second reader, in the fix of [the recovery](ops-recover-beside-live-leader.md). Two snapshots of an idle queue replace its whole log, so the recovery found no committed entry. It
warned that the queue may start empty, and expired every cursor. It now falls back to the time of the applied state.

**Test.** `DeadMemberTest.recoveryReportsTheTimeOfAnEntryThatOnlyASnapshotHolds`. No cost.

An uncommitted entry of the same millisecond as the last committed one still keeps its cursors.
