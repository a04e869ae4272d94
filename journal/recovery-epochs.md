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

## Exact rules and limits in release 0.6

### Add, remove or replace a coordinator

Each command changes the running cluster, and then updates the configuration files in that directory. If it is interrupted, repeat it. A removed coordinator's name cannot be used again.
Its process exits with status 3, so stop its supervisor from restarting it: `systemctl disable --now mergeq-coordinator`.
After a removal, copy the updated files to the remaining nodes before their next restart. With a code host, then repeat `mergeq connect`.

A new coordinator gets a directory of its own. On a local cluster, omit `--host` and start it with `mergeq cluster up`. On several machines:

1. Copy each other coordinator's `coordinator.yaml` and `ca.pem` to its machine, so that it trusts the new certificate. No restart is needed.
   The command names any trusted certificate outside the cluster's directory, which you extend yourself.
2. Copy the new directory to the new machine, run `mergeq coordinator --config coordinator.yaml` in it, and wait until `GET /readyz` answers 200.
3. Give the workers and users their updated configuration and `ca.pem`. Workers read these only at start, so restart them before you replace the last coordinator that they know.

A cluster has at most 7 coordinators. Prefer an odd number, since four tolerate no more failures than three. Start each new coordinator before you add the next.
A change that would leave too few working coordinators is refused with `membership_refused`: first start or remove any that is down, or add the new one before you remove a working one.

To move a coordinator to a machine with the same host name, copy its directory there without `data`, unless it is the only one, and start it. The other
nodes may use the old address for a minute beyond the DNS record's TTL. If the old process reconnects, it exits.

### Recover without lost coordinators

After a power cut, the cluster waits for every coordinator, because any of them could hold the only copy of a request. If a
machine will never return, make sure that it is switched off and not just unreachable. Then start all the others, and name the lost one:

The cluster continues without it, from the most recent remaining log. Then add a new coordinator. The command
is refused while the cluster has a leader, a lost coordinator answers a peer or the command, or another coordinator is unknown to the survivors.
You can repeat it, and it then reports the same loss.

| The lost coordinators, with those whose disk is empty or damaged, are | What could be lost |
| --- | --- |
| At most half of the voters | Nothing, unless a remaining disk is an older copy. If the fence shows that, the pending changes are held until you confirm them |
| A majority | The requests and verdicts after the time that the command prints. Submit and cancel those changes again. The pending changes are held until you confirm them, and landing is paused until you run `mergeq resume`. Sign-outs can be lost too, so rotate the secret to end every session |

Requests are served at once, and cancellations once the cluster has taken the fence. Running builds are cancelled, and new ones start after 65 s by default, when no old build can still be running.
Build ids and event cursors jump to a larger number.

### Epochs

`cluster recover` and a restore can lose log entries, while workers still run the builds that those entries funded. Both therefore raise the *epoch*, a number
that every coordinator stores outside the log. The first entry of a new epoch has these effects:

- Build ids, control versions and event cursors jump to a number that follows from the current time, so none is reused.
- Every build is cancelled and every worker session is closed.
- No build starts until every old lease has ended.
- After a restore or the loss of a majority, each pending change is held until it is confirmed.

With a repository, no change is cancelled until a later entry records that the epoch owns the fence, and has recorded its predecessor's landings.
