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
