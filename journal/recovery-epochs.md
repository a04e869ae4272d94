# Epochs after a recovery, and the durability of membership changes

## Problem
After `cluster recover` with an empty surviving disk, 25 to 48 changes a run landed on another change's build. The leader closed the
sessions only if a majority of the voters was declared lost, only until its process ended, and even then reused build ids and funded at
once. With an empty or old survivor, losing a minority also loses entries, and nothing can detect an old disk. So every recovery now does
what a restore does, through one command, `StartEpoch`. The cost is 65 s without builds after a recovery that in fact lost nothing.

## How the leader learns that an epoch is due
These options were compared by reasoning; only the last was built.

| Option | Why not |
| --- | --- |
| A flag in memory, as before | A restart between the election and the first entry loses it |
| A fenced id that is still in the membership | Needs the lost members kept as learners until the entry commits, and misses a damaged majority whose loss was accepted |
| A new epoch in every term | Every election would cancel all builds |
| A stored time, compared with the last build id | A clock that a power cut has reset hides the recovery |
| A number in the incarnation table, compared with one in the queue: chosen | The table is synced, and every Raft message carries it, so a leader has it before its first vote |

`StartEpoch` needs no rules version, because an empty log is at version 1, and raising the version first could fund a check with a reused
id. `recover` instead refuses survivors of an older release.

## Found on the way
- A checkpoint can hold the cursor row of a later epoch than its snapshot. Replaying the entry would then give that replica other cursors.
- A delayed opening heartbeat can open an old session again in an empty log. The worker now cancels builds that a grant shows as released.

## Not covered
A majority of old disks with no operator's command is detected only [through the fence](bugs/ops-K20-empty-majority.md#the-position-in-the-fence). Build ids come from the queue's clock, so they could repeat if
every log were empty and the clock were back at an earlier epoch's start. Results still could not be confused, because session ids are random.

## Membership
`remove-coordinator` beside a learner left one voter: the rule "a quorum outnumbers a minority of the members" holds trivially for two
members. An operator's change must now keep the smaller of the current quorum size and that of a full cluster of the new size. Applying that
rule to demotions would stop four members from demoting a dead one, so a demotion instead needs a quorum of at least two.

## The test that found its damaged log intact
`peersResendEntriesLostFromDamagedWriteAheadLog` failed at random. My first guesses, a damaged byte in a block's padding and a flushed
memtable, were wrong. It did not fail in runs on one busy core, but failed in 4 of 40 on four idle ones, each time with a snapshot at index
2,001. The scheduler counted "replayed" entries at its first tick after readiness, up to 50 ms late, and by then a fast machine had
committed 1,000. The count is now taken before readiness, and the test also asserts that there is no snapshot.
