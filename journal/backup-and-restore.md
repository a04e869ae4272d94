# Backup and restore

A restored cluster has forgotten sessions, build ids and landings that the outside world remembers. These decisions come from
reasoning; the timings are in `docs/internals/storage.md`.

| Question | Choice | Rejected |
| --- | --- | --- |
| How to refuse the old epoch | A new cluster id, which every gRPC call and every Raft directory already checks | An epoch number is a second check in the same places, and two restores of one backup would choose the same number |
| Where to restore | Offline, on one coordinator, as a snapshot at index 1. The restart gate lets only that node win | Restoring on each node gives different content at one log position. A log entry is limited to 32 MiB |
| How to delay funding | A placeholder session that nobody renews; no slot is free while it is open. It expires on the leader's monotonic, quorum-confirmed ticks | A deadline in queue time ends early if a clock is ahead. Waiting inside the command also keeps the API down |
| Build ids | Continue from the time in milliseconds | A fixed increment repeats ids when one backup is restored twice |
| Running builds | Cancelled | Closing their sessions alone records them as lost, which counts against the change |
| Source of the backup | A fresh checkpoint after a read barrier | Raft's latest snapshot is up to a minute old |

Two traps. The state machine refuses to reopen a closed session, so the placeholder of a second restore would have been
rejected without an error; a new epoch forgets the closed sessions. And a Raft snapshot that runs during a backup can delete
events that the backup's older position still needs; a checkpoint now confirms afterwards that they were present.

The funding delay assumes that the old coordinators have stopped. The new cluster cannot enforce that.

## The build of a change that is found on the mainline
The audit's restore scenario found a landing that named a passed build whose assumption had not held. The real landing was lost
with the restore, and the trailer rule named any passed build. It now names none (3922ef1), behind a field of the command, so
that stored logs keep their effect. During a rolling upgrade, an older replica ignores the field and can record another build id
for such a landing, for good. No transition reads that id. Discarding passed builds at the restore would avoid this difference,
but would repeat those builds and miss the members of an open intent. The event keeps `b0`, because released clients require the field.
