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

## Exact rules and limits in release 0.6

### Restore

1. Stop every coordinator of the old cluster. One that keeps a majority would continue to renew leases and accept changes, although it cannot land them after step 2.
2. Restore into the cluster's directory, or into a new one from `cluster init`. If the old cluster had a code host, first run `mergeq connect` on a new directory.

   The command clones the repository and takes the fence, so run it on a machine that can push to `repository.url`. If that fails,
   it exits with status 3 and restores nothing. It also takes the fence of every further queue. Where it cannot, it names the queue and continues,
   and the old cluster can land there until the new one reaches that repository.

3. On one machine, run `mergeq cluster up --data-dir production`. On several, replace each coordinator's directory with the
   new `production/coordinator-N`, and restart each worker with its new `production/workers/NAME`. The state is in
   the directory that the command prints, by default `coordinator-1/data`; the other coordinators copy it from there. None serves without it.
4. Submit again whatever was submitted after the time that the command prints, unless it failed or was cancelled. Nothing lands twice: an id that the backup has is recognized, and
   a branch that has landed since fails as `empty_diff`. If it has new commits, its old id gets `conflicting_content`, so give it a new one.
5. Cancel again whatever was cancelled after the backup, and confirm the other restored changes. Until the cluster has recorded the landings that followed the backup, a cancellation
   or a superseding submission gets status 503.
6. Landing is paused. Repeat the controls that followed the backup, add the queues again that it lacks, and run `mergeq resume --all-queues`.
   That does not end the pauses that single queues had in the backup, which `restore` lists. End each with `mergeq resume --queue NAME`.

To test a backup, restore it into a cluster whose `repository.url` names a copy of the repository. On the real one, it would take the fence and stop the running cluster's landings.
With a code host, such a cluster writes nothing to the host, launches no CI job and lands nothing, because the host's API does not show its fence.
Remove `repository.code_host` to test landing. Without a code host, remove `launcher.yaml`, because nothing shows that the repository is a copy.

The backup holds the real URLs of further repositories. So if it has any and `repository.url` has changed, `restore` needs a decision: `--other-repositories remove`
cancels their changes and removes their queues, as a test requires, and `--other-repositories keep` takes their fences.

The restored cluster has a new id, so it refuses nodes with the old configuration. In the old directory users keep their tokens, and must start new sessions.

- As after a recovery, builds start again after 65 s. Until then `mergeq workers` lists the placeholder `previous-epoch`.
- A restored change that has landed in git since the backup is marked landed. For changes that the backup lacks, the command prints a `git log` command that lists them.
- An event cursor from after the backup gets `cursor_expired`. New cursors jump, so follow `next_cursor` instead of counting events.
- The previous state stays in `data/raft.before-restore-TIME` until you delete it.

The systemd units keep their data elsewhere. In step 3, move it into place before you start them:

```sh
mv /var/lib/mergeq-coordinator{,.before-restore}                # on every coordinator
mv /etc/mergeq/coordinator/data /var/lib/mergeq-coordinator     # on the first
```

### Confirm changes

A backup does not know which of its pending changes were cancelled later, or landed and were then removed by a force-push. The same holds after a recovery without a majority.
Each such change is therefore held with the `hold_reason` `unconfirmed`. It gets no builds and delays only the changes that need it. `mergeq resume` does not release it.

| Who confirms | How |
| --- | --- |
| Its pull request | Automatically, if that is still labelled and approved. Otherwise the change is cancelled |
| Its submitter | `mergeq confirm ID`, `mergeq confirm --all` for all of them, or the same submission again |
| An administrator | `mergeq confirm ID...`, or `mergeq confirm --all` for the changes of all users. `mergeq confirm --all-queues` covers every queue |

A confirmed change returns to its order of acceptance, and is built again. Each change of a stack needs its own confirmation. Confirm before you resume, or a later
conflicting change may land first. `mergeq status` counts the unconfirmed changes, and `mergeq controls` lists who confirmed which.
