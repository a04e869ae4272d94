# Leads in replication and the operator's tools

Suspicions that models raised by reading the code, and what became of each.

| Lead | Outcome |
| --- | --- |
| The watchdog takes the verification of a large download for a stall | Real by reading. [Fixed](bugs/k12-learner-stalls.md) |
| A follower with a stalled disk is never demoted | [Fixed](bugs/raft-stalled-disk-keeps-leader.md): it refuses polls after 5 s |
| A follower that cannot open connections reports ready | [Fixed](bugs/raft-isolated-follower-reports-ready.md) |
| A snapshot's manifest omits learners and old voters | Real. The file `members` covers them, and older releases ignore it. `DamagedStorageTest.refusesDamagedSnapshot` |
| The planner swallows errors of the history | [Fixed](bugs/raft-history-damage-spreads.md): a failed read stops the node, whatever its caller does |
| A credentials file with a fixed size and modification time is never reloaded | Real. `ctime` now counts too. `ReloadingFileTest` |
| `recover` does not pause landing | [Fixed](bugs/ops-recover-lands-change-twice.md) |
| `restore` uses its machine's clock, deletes its input, matches a commented id, or leaves an empty queue when killed | Fixed: [clock](bugs/ops-restore-clock-moves-queue-time.md), [input](bugs/ops-restore-deletes-its-input.md), [id](bugs/ops-restore-keeps-commented-cluster-id.md), [kill](bugs/ops-interrupted-restore-starts-empty-queue.md) |
| A comment after `[` breaks an edit | [Fixed](bugs/ops-comment-breaks-add-coordinator.md) |
| A repeated `replace-coordinator` adds a second learner | [Fixed](bugs/ops-interrupted-add-coordinator.md) |
| A repeated `rotate-token` skips the node that it had stopped | Real. The file `restarting` names that node. It was tried once on real processes, and has no test |
| `connect` and `disconnect` rewrite whole files | They use the same `ConfigEditor` as [`rotate-token`](bugs/ops-rotate-token-moves-data-directory.md) |
| `rotate-token finish` without `begin` says that a secret has become invalid | Real. It now says that none was removed |
| `add-worker` resets a worker, and `add-coordinator` omits subdirectories | Fixed: [worker](bugs/ops-token-replacement-resets-worker.md), [coordinator](bugs/ops-added-coordinator-lacks-signing-key.md) |
| `replace-coordinator` on the old host takes other ports | Real. `ClusterCommandTest.replacementOnTheSameHostTakesTheSamePorts` |
| `backup` replaces a symbolic link, pipe or device | Real. It writes to a link's target, and refuses the others |
| A single coordinator that is moved without `data` starts empty | [Fixed](bugs/ops-K20-empty-majority.md) |
| An intact log that cannot be opened passes for a damaged one | [Fixed](bugs/ops-full-inodes-hangs-start.md) for inodes and descriptors. After another error it is quarantined, never deleted |
| `NullPointerException: curCopier` on a new coordinator | Harmless by reading: SOFAJRaft throws for a repeated installation while it loads the first, and the leader's next one succeeds |
| The rejection of an oversized stack loses acknowledged changes | Real by reading. [Fixed](bugs/client-stacked-batch-kills-cluster.md) |
| After the loss of a majority, a discarded cursor is accepted if its entry has the millisecond of the last committed one, or if a second loss is accepted before the first leader | Both real. [Fixed](bugs/recover-keeps-discarded-cursor.md) |
| `add-coordinator` copies `raft` and `history` if `data_directory` is `.` | Real. From such a directory it now copies only the subdirectories that a configured path names. `ClusterCommandTest.addedCoordinatorGetsNoDataFromBesideTheConfiguration` |
| A restart cannot fence a dead voter beside a failed link | Not real. The relay carries the fence: `SecondFaultTest.nodeFencesADeadVoterThroughARelay`. `RestartSimulationTest` also moves link faults while it checks safety |
| A fence during a change of the voters is unsafe | Not real by reading. The enforcing peers must meet every majority of the old and of the new voters, so the restart waits otherwise. `PollingRoundTest.fenceNeedsEnforcingPeersInEveryMajorityOfAJointMembership` |
| A killed operator command cannot be repeated | Real for three. [Fixed](bugs/ops-interrupted-commands.md) |
| A removed id is fenced only after the commit, by the leader | Harmless by reading: a process outside the membership cannot vote, and a repeated command fences it |
| A downgrade by the `restore` of release 0.4 changes the lineage | Real: after a second upgrade, the lander takes the first one's fence for another cluster's. Release 0.4 keeps no trace of the lineage. The message and the manual name the remedy |
| A coordinator starts with a key that does not match its certificate | Not changed. Its peers and clients report the failed handshake |

A coordinator's, a worker's and a client's configuration, `users.yaml` and `revoked-workers.yaml` were each loaded and edited in 25 to 30 variants, such as CRLF, a byte-order mark and other scripts.
Each gave the same values, or was refused with its file and, unless it was empty, its line.
