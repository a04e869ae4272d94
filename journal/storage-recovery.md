# Recovering from damaged storage

## Problem
Any damage needed an operator, and reading SOFAJRaft's source showed that damage could spread.

| Finding | Response |
| --- | --- |
| A download replaces the local snapshot before anything verifies it, so a damaged leader destroys and stops its followers | The download is verified first. The leader verifies its own snapshot when a download begins, and stops if it is damaged |
| A file that is missing on the leader reaches the follower as `EIO`, which it takes for its own disk | The code is changed in transit |
| Each save computed new checksums of hard-linked files, so damage got a valid checksum | A hard link keeps its first checksum. Saves now read only new files |
| A damaged length in a metadata file is allocated as it is | The lengths are checked before the library reads the file |
| An older `snapshots` directory leaves a gap before the log | Found before the library starts, and treated as damage. I did not reproduce the suspected hang on the old code. An older `log` alone starts normally |
| The library replaces the JVM's handler of SIGUSR2, which Flight Recorder uses to suspend threads. A 4 s recording wrote 12 dump files into the working directory | The launcher gives the JVM another signal. `kill -USR2` still writes the library's three files |

## Quarantine
Deleting damaged storage loses every copy when the cause is shared. Moving it aside is not enough either: three coordinators
that all do so would form a new, empty cluster without a word. A marker therefore lasts until the node has caught up, and a
marked node waits while a majority has no data. The marker holds the end of the lost log, if that was readable, and a peer that
reaches it ends the wait. Without this exception, a leader whose snapshot is found damaged by an empty follower would wait too.

A full disk makes an intact log fail to open. A start therefore needs 64 MiB free before it judges anything.

## Large snapshots
Reading a 2.7 GB snapshot at every start makes the restart time follow the history. Above 256 MiB a start now compares names
and sizes, and reads the content in the background. RocksDB checks each block that it reads, so no wrong answer is possible
meanwhile. After a fatal error the next start reads everything, which prevents a crash loop.

The first transfer of that snapshot ran at 7 MB/s for each follower. A stack dump showed the library growing each 1 MiB chunk's
buffer in steps of 1 KiB, which copies 512 MiB a chunk. With the step set to the chunk size, two followers at once
were ready 45 s after the start, about 60 MB/s each. Both figures are single runs at a load average above 60 on 32 cores.

## Exact rules and limits in release 0.6

### Damaged storage

A coordinator checks its storage at start, each snapshot that it saves or receives, and its latest snapshot every hour. If it finds damage while running, it stops, so run it under a supervisor.
At the next start it moves the damaged storage to `raft/quarantine/TIME` and copies the state from a peer. You can delete
that directory once it logs `Recovered from the peers`. A single coordinator refuses to start and names the file.

If a majority is damaged or erased at once, the remaining logs may lack acknowledged requests, so those coordinators wait and say so. Either restore a backup, or accept
the remaining logs: delete `raft/recovering` on those coordinators and restart them. The effects are those of a recovery without a majority: changes are held, landing is paused, and sign-outs can be lost.

A cluster that has run, or was restored, refuses to start without any state. Each coordinator records its first start in a file `started-CLUSTER_ID`, in its data directory
and beside its configuration file. If that directory is read-only, create the empty file yourself after the first start.

### A majority of empty or old disks

To the coordinators, old disks look like lagging ones. So each compares the cluster's state with the fence when it starts. If the fence is newer, the cluster
lands nothing, writes nothing to the code host, and answers requests about changes with status 503. `mergeq status` names the cause. To continue, restore the latest backup.
If you have no backup that is newer than the disks, create one now and restore that.

The leader moves the fence with each landing, and within a minute of any submission, cancellation or control, so only the loss of that last minute goes undetected. A cluster without a repository cannot compare. One that cannot reach the remote serves
requests until it can, but lands nothing.

A newer fence of the queue `default`, which also covers the controls, stops all queues. That of a further queue stops only this queue, and is read once it has work.

If you know before the start that disks are old, start only the coordinator with the newest one, and recover without the others.

### Faulty disks

Every second, a coordinator writes and syncs one small file. It stops if that fails, if less than 4 MiB are free, if a read of the history fails, or if three
snapshots in a row fail. While the write has not returned for 5 s, it neither sends nor answers Raft's requests, so the others replace and demote it.

### Files

A coordinator's durable state is the `raft` directory inside its data directory:

| Entry | Content |
| --- | --- |
| `identity`, `identity.copy` | Its format version (2; 1 is still read) and the cluster id. Either file repairs the other |
| `claimed` | Empty. An empty disk without it, whose peers know an earlier process, has replaced a lost one |
| `restored`, `restored.applied` | The epoch and cluster id of a restore. The first start writes `incarnations` and `vote`, and renames the file |
| `joined` | The id of the cluster whose state the node has had. A later copy of that cluster's `restored` has no effect |
| `log-end` | The term and index of the last synced entry, a committed index, and their CRC-32C. A log that ends earlier is damaged |
| `incarnations` | The latest known and the fenced process of each coordinator, the removed coordinators, the epoch, and what each recovery could have lost |
| `addresses` | The address that each coordinator announced. One under `peers` takes precedence |
| `log`, `vote`, `snapshots` | Raft's entries, its term and vote, and the latest snapshot |

A coordinator saves a snapshot every `timings.snapshot_interval`, or after 20,000 entries. It verifies each new history file by RocksDB's own checksums.
