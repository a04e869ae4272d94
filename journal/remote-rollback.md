# A git remote that moves back

## Problem
The queue trusted the remote never to lose a confirmed push. After a failover to a replica that lags, it took the older tip for a force-push, landed
on it, and kept confirming the lost landing. A force-push never moves the fence, so the fence can tell the two apart if its values are ordered.

## What orders the fence
| Option | Outcome |
| --- | --- |
| Replicate the fence's commit id | Not built. It shows a difference but no direction: the fence of a push whose reply was lost differs too |
| The Raft index or the event sequence | Not built. A cluster on old disks keeps appending entries, and would overtake the fence before it looks |
| A count of the log's entries that call for a fence: intents, direct pushes and requests | Chosen. Each position is committed before its push. A lower position on the remote than the confirmed one is a rollback, and a higher one than the log's means old disks |

A claim of the fence keeps the position that it replaces. Otherwise restoring the cluster and the git server together would hide the rollback.
For the same reason a fence is replaced only if the listing that read it also shows the recorded tip. Release 0.5 read the two separately.

The fence advances after a direct push has been recorded, and only if no landing follows at once. Advancing first was rejected: followers record direct pushes
too, and the position would precede its log entry. Advancing before every landing was rejected, because it widens the window in which the next direct push defeats an intent.
A rollback within that window, which loses only the direct push, counts as a force-push.

The fence is compared only when the tip has moved, so an idle poll is still one fetch. A fence that has moved back alone loses nothing. The next position or the next process replaces it, and until then a force-push counts as a rollback.

## Outdated reads
A mirror that lags gives the same answer as a rollback, and one that copies the fence before the branch gives that of a force-push. Waiting for a second equal read
would only shorten the window. Every push starts with the ref advertisement of the server that takes writes, so `git push --dry-run --force-with-lease` asks the primary.
It runs before a rewrite or a rollback is recorded or ended, and before an intent is abandoned because of an unexpected fence. Without the last, an outdated fence abandoned an intent that had landed.
A dry run that fails confirms nothing. The first version took it for a confirmation, and abandoned a landed intent while the primary was down and a replica answered.
If reads and writes both go to a replica for a moment, a rollback opens, and ends without an operator when the primary returns.

## The decision
Pushing again automatically would undo a `git push --mirror` that removes a secret. The decision is replicated, and every coordinator tries the push, because only the old
leader may have the commits. A replica that has gained other commits gets no automatic merge, which would land an untested tree.

Only a move of the mainline that regains the recorded tip ends a rollback without a decision. The first version also ended it when the fence alone had returned, as it does
when an operator copies the refs one by one, and then dropped the lost landings as after a force-push.

Lost changes keep their one final state, and their verdict gains `lost`. They are found from the queue's landings, because a new leader may lack the lost tip, and are stored as ranges of mainline indexes.

## Leads
| Lead | Result |
| --- | --- |
| A rollback with pull requests | Real. The host shows the pull request as open again, and the reconciler marked it as merged and deleted its branch. It now waits for the decision. Both decisions were run against a Gitea whose database and repository were replaced by a copy |
| One outdated read leaves a record under `refs/mergeq/removed/` | Real. The dry run prevents it, and a record no longer counts for a commit that is on the mainline, which also covers existing records |
| A rollback loses the records under `refs/mergeq/removed/` | Real. After the repair, a branch landed a removed secret again. Each coordinator's maintenance now copies the records to its mirror and pushes lost ones, and a submission reads both. Pushing them only while a rollback is open was built first. It missed a commit that was pushed and removed after the replica's copy, which leaves the tip unchanged |
| A lost branch is submitted again before the decision | Real. It failed as "already landed". A submission that would fail on the lost tip now gets status 503 |
| A temporary switch of the default branch | Real. The queue recorded the old branch's commits as removed, and landed on the other. The fence now names the branch. A new default branch that contains the recorded tip is still followed, as a rename must be |
| Growth of the branch `mergeq/fence` | Real; see below |
| Growth of submodule mirrors | No fix needed, by reading. Only workers have them, only for URLs on the mainline. Each has the main mirror's maintenance, and the worker's eviction deletes them |

No ref of a mirror reached the fence's history. With 300,000 fences (77 MB), one run each of the mirror's git commands on a local remote took:

| | Without a ref | With one |
| --- | --- | --- |
| The check that a new fence is complete, once per landing | 1.5 s | 6 ms |
| A follower's fetch of the next fence | 7.5 s, and 77 MB again | 37 ms |

The branch itself still grows by about 260 bytes per intent, because a protected branch cannot be force-pushed.

## Simulation
`tools/simulate-faults --git` rolls the refs back by up to five pushes, and serves half of the reads from a mirror that lags, also to workers. The operator pushes the lost commits,
or accepts the loss if the replica has diverged. 600 seeds pass, with 12,311 landed changes. Without the detector, seed 2 confirms four changes that the remote lacks.
The only failure on the way was the model's: it refused to repeat an abandonment that a rollback had undone.

## Limits
- Until the next fetch, after 1 s or with a code host at most 30 s, a lost landing is still confirmed.
- A leader that is paused between its read and its push can land an abandoned intent, if a rollback restores exactly the fence that it expects. The simulation excludes this.
  No check of the leader prevents it: the pause can follow the last check, and the remote then has the same refs and gets the same push as in a correct landing.
  It is [narrowed and detected](bugs/paused-leader-lands-abandoned-push.md). `RemoteRollbackTest.pausedLeaderDoesNotLandAnAbandonedIntentAfterARollback` is expected to fail.
- A change whose loss was accepted stays marked as lost, even if somebody later pushes its commit.

## A restored change whose commit was pruned

Release 0.5 failed it as `merge_conflict`, on the inference that its pin had been deleted because it had ended. That is wrong after a recovery that lost nothing, and after a user has
confirmed the change. The special case is deleted: such a change is held as `commit_missing`, like any other. On real processes it was held after about 25 s, and a later change on the same targets then landed.

## Exact rules and limits in release 0.6

### Exactly once

1. The leader creates the commits and replicates an *intent*: the changes, the old tip and the new commit ids. While it is open, the
   changes cannot be cancelled.
2. One atomic push moves the mainline and the fence, each by compare-and-swap. The fence's new value names the intent, the tip and a *position*, which rises with each intent and each direct push.
3. The leader replicates the completion, and the changes are landed.

To abandon an intent, as `mergeq pause` does, the leader moves only the fence. A late push from a former leader then fails its compare-and-swap.
After a lost reply or a failover, the leader reads the outcome from the fence. If the intent has not landed, it abandons it and opens another.

The fence also names its cluster and epoch. `mergeq restore` moves it, as does a recovered cluster at its start, and the predecessor then lands nothing.
A cluster that has landed a change stops landing at another cluster's fence. To give the repository back to it, stop the other cluster and push any commit to the ref.

A leader writes to the code host, and launches CI jobs, only while its epoch owns the fence. With a code host, it first checks that the host's API shows that fence, which proves that
`repository.url` names no copy. It pushes a fence for that purpose if it has none, and after each start if `repository.url` is not the host's HTTP URL.

### When the remote moves back

A git server that fails over to a replica, or is restored from a backup, can lose pushes that it had confirmed. Its fence then has an earlier position than
the queue has recorded, which no force-push causes. Landing stops, and `mergeq status` shows the problem `remote_rolled_back` with the lost changes.
They stay `landed`, but their verdict has `lost: true`, and `submit --wait` exits with status 1. Submissions are still accepted, unless the remote has gained other commits. One that would fail at once gets status 503 instead.

`git push --mirror` looks the same, and may have removed a secret on purpose, so an administrator decides:

| Command | Effect |
| --- | --- |
| `mergeq rollback --push` | A coordinator pushes the lost commits again from its mirror, as a fast-forward. They keep their ids |
| `mergeq rollback --accept-loss` | The queue follows the remote as after a force-push. The changes stay marked as lost; their authors can submit them again with new ids |

The command waits up to a minute, and exits with status 1 if landing has not resumed. Landing also resumes as soon as the mainline contains the recorded tip again.

- If the remote has gained other commits, `--push` overwrites nothing. It pushes the lost commits to `refs/mergeq/lost`. Merge that ref into the mainline or force-push it there, and delete it.
- Each coordinator keeps a copy of the records of force-pushes. It pushes lost ones again without a decision, because they have no content.
- The same stop follows a rollback that undoes a force-push, and a switch of the default branch to one that lacks the recorded tip.
- A pull request that the host shows as open again keeps its branch. After `--push` it is marked as merged. After `--accept-loss` it loses its label, and can be queued again.
- A mirror that lags causes no stop. Before the queue believes a read that lacks its tip, it compares the refs with those that `git push --dry-run` gets.

### Direct pushes

mergeq never overwrites a commit that someone else pushed. It looks for such commits at each submission, before each landing, and every second (with a code host, at least every 30 s).
A cluster with several queues looks less often: in a repository without changes, every 2 minutes.
The changes that share a target with the push are built again, and mergeq checks the mainline. If the
push adds a dependency between targets, the affected changes get all targets.
