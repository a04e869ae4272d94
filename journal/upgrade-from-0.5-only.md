# A rolling upgrade only from 0.5

## Problem
A leader could run at any rules version, so the coordinator, the planner and the git code had 50 references to one. Most chose what to write for a peer of
0.2, 0.3 or 0.4. Every new cluster also passed through version 1, and stayed there if a peer died before the first complete poll.

## Options
| Option | Result |
| --- | --- |
| Start a new log at version 4 | Not built. The log does not record its first version, and old logs would still need the old leader |
| Convert old data offline | Not built. Each replica would convert at another log index |
| Raise the version once every peer has answered | Not built. One dead coordinator would stop an upgraded or recovered cluster for good |
| Raise it to 4 unless a peer answers with less | Chosen. A silent peer of an old release stops at the entry, as it does after a downgrade, and keeps its data |

A check on the leader alone is not enough: an upgraded follower would analyze a branch for version 4 and forward it to a leader of 0.4. The batcher of every
coordinator therefore refuses commands below version 4, and no coordinator is ready there.

Version 4 evaluates every pending change when it is reached, which can land one. After a recovery, the raise therefore follows the epoch's commands and its pause, in the same entry.
My first poll relied on the deadline of the call, and a test with a silent peer showed that the leader then committed nothing. The poll has its own timeout.

Ten references to a particular version remain outside `legacy`, and seven to `MIN_WRITABLE`. The Raft code keeps one flag, because an old peer may run until the raise. `ClusterStatus` keeps its default
for `lost_workers`, so that `mergeq workers` can read a cluster of 0.2.

## Both releases at version 4
A model read each new Protobuf field, and found one divergence. A worker rebuilt the report of a change that modified other paths than at its submission, and so dropped the
`StopReason` of a timeout. Release 0.6 stored "no timeout", and 0.5 read a timeout from the message. The worker now keeps the reason. Below version 5, the state machine also
ignores both new fields of a report, so no sender has to know the version.

A differential replay then applied 336,388 commands of 1,059 logs to d67812e4 and to this release, each in its own class loader. The logs came from the fault simulation, `LivenessTest`
and the random commands of `core`, all at version 4 or below, and some repeat another replica's. At 3,414 points each release also loaded the other's snapshot. Rejections, events and states were equal, except that
a run no longer stores its build's ordinal, mainline length and commit, which 0.5 reads from the build. The logs have no `SubmitBranch`, which only the runs on real processes cover.

Held at version 4, the fault simulation with a remote fails at its first rollback of the remote, because only version 5 detects one.
