# Many queues on one coordinator

## Problem

The services of the one queue had 19 threads, a mirror and a fetch every second. For 1,000 queues that is 19,000 threads and about 13 cores.
The goals were under half a core, under 200 threads and one request a minute for each repository, and that no repository's fault reaches another.

## Decisions

The rejected options were weighed by reading and counting. None of them was built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How a service addresses its queue | A `QueueService` that wraps commands and selects the view. The lander and the submitter stayed as they were | A queue parameter in every method |
| When services exist | From the first need until 10 idle minutes | For every queue: a new leader's first step takes about four requests, so a failover would send 4,000 |
| Threads | Steps on one cached pool. Each repository may always run one, and takes further ones from a shared set | A fixed pool, which hung remotes fill. One pool for each repository has no bound |
| Direct pushes | One listing for each repository, which wakes a lander | A backoff in each lander: five queues then send five requests |
| The idle interval | 2 minutes at once, because submissions and landings read the remote themselves | 1 minute, which is two requests over HTTP. A gradual backoff, which helps nothing while no change is pending |
| Patterns | A queue without changes, whose controls the state machine passes on in the same transition | Fan-out in the API: a branch that appeared during a freeze would not be paused |
| Secrets | One file for each repository | One file for all, in which one typing error affects every repository |
| Two URLs of one repository | A key for the usual spellings, and refs that depend only on the branch | Refs that are named after the queue: two queues of one branch would never meet |

The fence's owner is the cluster's lineage, a hash of the queue's name and its first sequence. Without the last part, a queue that was removed and added again
would find its own fence at a later position, and report lost disks. A queue on the remote's default branch keeps the old ref names, so it replaces a cluster that served that repository alone.

## What the benchmark and the simulation found

`benchmarks/run queues` with 1,000 queues of 200 repositories. Three coordinators, two workers, the git server and the load shared four cores of a busy machine.

| Finding | Cause | Fix |
| --- | --- | --- |
| The leader ran out of its 2 GB heap at 470 queues | Each submitter had a Bloom filter for 2 million ids, 3.6 MB | A filter that grows from 4 KB. Idle services stop |
| One idle repository got 7 requests in a minute, and 226 in all in 130 s | Probably steps that had become due at a failover, and ran when the first listing resumed their queue | Only a queue with a gate resumes for a new fence. Then 1, and 212 in all |
| 31 checks of intact mirrors in 8 minutes | A new leader read the target graph of a commit that it had not fetched, and git's error counts as damage | The check waits for the commit |
| `pause --all-queues` took 918 threads, and reads timed out | Any event resumed its queue, whose maintenance then fetched | A control wakes only the default queue, whose fence covers the control version. Other wake-ups have a rate limit |
| With one hung remote, the others' median from pass to push rose from 0.45 to 2.8 s | Each waiting git command read all of `/proc` and the socket table twice a second | All commands share one copy of both |
| 256 clients of a hung remote would hold every permit for writes (found by reading) | A submission waited on its HTTP thread | It waits as a future |
| The simulation pushed lost commits that no operator had seen | A delayed decision named only the remote's commit, and the remote moved back to it twice | The decision also names the lost tip |

A test of the patterns found that the removal of a deleted branch's queue was wrong in two cases. A freeze was lost if the branch came back, and a rollback of
the git server looked like a deletion. A deletion leaves the fence and a rollback does not, which now tells them apart.

## Results

| Measure | Goal | Four shared cores |
| --- | --- | --- |
| The idle leader, with its git processes | Under 0.5 cores | 0.13 and 0.15 |
| Its threads | Under 200 | 114 and 105 |
| Requests to one idle repository in a minute | 1 | 1 |
| From pass to push at p99, at 3,000 changes an hour | Under 3 s | 1.2 s |
| From the leader's kill to the next accepted submission | Under 5 s | 3.8 s at 6,000 changes an hour, 1.6 s at 3,000 |

The isolation goal is not shown. With 100 queues, 2,400 changes an hour, builds of 10 s and a budget of 20, the other queues' p99 from submission to landing rose by 63% beside a
dead remote, 65% beside a slow one, 56% beside a broken mainline and 24% beside invalid files. It fell by 10% beside 1,000 pending changes. Each figure is the maximum of 50 samples, and
precedes the shared copy of `/proc`, whose gain has not been measured. Beside the slow and the broken repository the medians of submissions and pushes rose by under 0.4 s and the tail by
almost one build, so the likely cause is the wait for a slot that the faulty queue had taken while it was free.

## At the full rate on 32 cores

One run of `TMPDIR=/dev/shm benchmarks/run queues --rate 12000 --seconds 60 --idle-seconds 0 --faults` met every goal that it checks. No submission was refused, all 467 changes landed once and on
their own branch, and at most 52 builds ran on a budget of 64. The first submission after the kill succeeded 1,170 ms after it.

| Phase, 200 changes each | Submission, p50 and p99 | Pass to push, p50 and p99 | Submit to land with builds of 5 s, p50 and p99 |
| --- | --- | --- | --- |
| Steady | 271 and 475 ms | 383 and 726 ms | 6.1 and 6.6 s |
| Leader kill | 262 and 832 ms | 381 and 1,293 ms | 6.1 and 7.6 s |

In the steady phase the leader used 0.88 cores, its child processes 0.78, and its peak resident memory was 1,491 MiB. The repositories got 4,581 requests, or 23 for each change.

Adding the queues took 158 s, so an external timeout of 350 s ended the run after its report and before its exit. A second run, with `--seconds 15 --idle-seconds 65`, added the queues in 98 s and accepted a
submission 1,631 ms after the kill. The same timeout ended it in the idle phase, which starts with 115 s of waiting. The idle cost and the isolation therefore have no figures on 32 cores.

## Exact rules and limits in release 0.6

### Queues

| Commands | `--queue NAME` selects |
| --- | --- |
| `submit`, `statistics`, `tests`, `quarantine`, `rollback`, `shadow-report` | The queue of one branch |
| `status`, `list`, `events`, `controls`, `pause`, `resume`, `confirm --all`, `cancel --author` | A queue and those of its pattern. `--all-queues` selects every queue that you may read |

### Adding a queue

Administrators add, change and remove queues without a restart, once every coordinator runs this release. Without `--repository` the queue uses the
cluster's own repository, and without `--branch` that repository's default branch. In a cluster that simulates builds, omit both.

`queue add` reads the remote first. It refuses a repository that the coordinator cannot reach, a missing branch, a branch that already has a queue,
and a URL with a password or a token, because the replicated log stores the URL.

Put credentials into a file `repositories/NAME.yaml` beside each coordinator's configuration. It has `format: mergeq-repository/1` and the fields of the
section `repository`, and a running coordinator reloads it. For a repository on a code host, `mergeq connect` writes it.

### Patterns

With a `*` in `--branch`, each matching branch gets a queue that is named after the matched text: the pattern `release/*` of the queue `release`
gives the branch `release/2.1` the queue `release/2.1`. A new branch gets its queue within two minutes, or four on a code host, or at once when somebody submits to it or labels a pull request against it.

A branch has one queue. `queue add` refuses a pattern if some name matches both it and another pattern of the repository. A matching branch that already has a queue keeps it,
and the pattern's settings and pauses do not apply to it. `queue add` names such branches, except that of the queue `default`.

The pattern itself takes no changes. Its pause, its settings and its removal apply to all of its queues, and a new queue starts with its settings and its pause.
`queue set` on the pattern changes the settings that you name in all of its queues, and leaves their other settings. See pauses.

When a queue's branch is deleted, its pending pull requests are cancelled. Give them another base to queue them again. Changes of `mergeq submit` stay until you cancel them or restore the branch.
A pattern's queue of a deleted branch is removed once it has no changes. It stays, and shows an error of the remote, if it has a pause or settings of its own, or if its fence
has gone too, as after a rollback of the git server. Then push the branch again, at any of its commits, or run `queue remove`, which refuses while the branch exists.

### Pauses

A queue can have its own pause, that of its pattern, and that of `pause --all-queues`. The strictest one applies.

| Command | Ends |
| --- | --- |
| `resume --all-queues` | The pause of all queues, and that of a restore or recovery. It names the queues that stay paused |
| `resume --queue PATTERN` | Every pause of the pattern's queues except their own |
| `resume --queue NAME` | Every pause of that queue |

### Settings

`queue add` and `queue set` take these options. `queue set NAME` alone shows them, and `--reset max-slots` restores a default.

| Option | Default | Meaning |
| --- | --- | --- |
| `--weight N` | 1 | The queue's share of scarce slots |
| `--max-slots N` | no limit | The most slots that its builds hold at once. With a pattern, each queue has this limit |
| `--max-group-size N` | that of `default` when the queue is added or the setting is reset | The most changes that one build lands. 1 turns groups off |
| `--merge-method METHOD` | the repository's | `squash` or `merge`. A switch to `merge`, or a reset of `squash`, is refused while the queue has pending changes |
| `--pass-reuse` | `strict` | Which earlier passes let a build skip targets |
| `--build-command`, `--build-timeout` | the workers' | How a change is tested. Every reader of the queue sees the command, so it must hold no secret |
| `--target-command` | the repository's | The command that prints the target graph, or `''` for the targets file |
| `--low-priority-authors PATTERN,...` | none | Whose changes get low priority |
| `--max-pending-per-author N` | no limit | A further change of an author with N pending ones is refused. A new version of a pending branch is still accepted |

A new build command discards the results of the old one, so pending changes are built again. It is refused while a landing is being pushed; then repeat it, or pause the queue first.

A queue's repository and branch cannot change. `queue remove NAME` refuses a queue that has pending changes, builds or an unresolved rollback. Afterwards only users who may read every

### What belongs to whom

| Owner | Parts |
| --- | --- |
| The cluster | The Raft group, the budget, workers, the epoch, and one pool of threads |
| A repository | Its credentials, one mirror, one client of the code host, one listing of refs, and a share of the pool |
| A queue | Its lander, fence, pins, target graph, jobs and submissions |

A queue's services use a `QueueService` that addresses every command to that queue, and wakes only for its events. That service fails once the queue
has been removed, added again, or given another merge method or target command, so old services never act on a new queue.

A further repository's connection to a code host is in each coordinator's files, but its queues' replicated settings record that it has one. A coordinator without that connection does not open the repository.

### The states of a queue's services

`QueueSupervisor` compares the read copy of the state with the running services ten times a second.

| State | Holds | Entered |
| --- | --- | --- |
| Stopped | A summary of the queue | At the start, and after 10 idle minutes. The default queue is never stopped |
| Active | Caches, and tasks that take a thread for each step | On a submission, and while the queue has changes or runs. It lasts until 35 s after the last event. On the leader also when a listing contradicts the queue |
| Suspended | Caches, but no thread and no timer | Otherwise. The only queue of a cluster is never suspended |

A new leader therefore contacts only the repositories that have work. After a restore every queue must take its fence, so at most 3 idle ones for each core start in a second.

### Listings

No lander polls its remote. The leader lists the mainlines and fences of all queues of a repository in one request, and wakes a lander whose
branch has moved. The same listing adds the queues of a pattern, and removes one whose branch two consecutive listings lack.

| The repository | Time between listings |
| --- | --- |
| Has changes, or is that of the only queue | 1 s, or 0.1 s for each such repository if that is longer. With a code host up to 30 s |
| Is idle | 2 minutes |

A late listing only delays the status, because each submission and each landing reads the remote itself.

### Threads

Each repository may always run one submission and one other step. It can run up to 32 of each, if it gets them from two shared sets of 128.
Remotes that hang can take all shared threads, which slows the other repositories to one step at a time, but stops none.

### Refs

The names of a queue's refs depend only on its branch. In `NAME`, a `/` of the branch becomes `_`, and other punctuation but `.` and `-` becomes `=` and its hexadecimal code.

| Ref | The default branch | Another branch |
| --- | --- | --- |
| Fence | `refs/mergeq/fence` | `refs/mergeq/branches/NAME/fence` |
| Fence on a code host | `refs/heads/mergeq/fence` | `refs/heads/mergeq/fence-NAME` |
| Pins and records of moves | `refs/mergeq/changes/`, `removed/`, `unseen/`, `lost` | The same below `refs/mergeq/branches/NAME/` |

A queue keeps the names that it had when it was added, also if the repository's default branch changes.

`queue add` refuses a branch that has a queue under any usual spelling of the URL. Two URLs can still hide one repository, as through an alias of the host.
Both queues then use the same fence, whose message names its owner, and the second one lands nothing.

### Limits and leadership

`limits.max_pending_changes` applies to each queue. The queues share the heap, and each may use three quarters of what the others leave.

A leader probes a remote only while a queue with changes has an error there. It gives way to a voter that reaches this remote and every other one that the leader reaches.

### Measuring

```sh
benchmarks/run queues    # --help lists the sizes
```

The benchmark starts three coordinators, workers with real builds, and 200 repositories with five queues each. It submits branches to 100 of
the queues, kills the leader, measures the idle cluster, and then gives one further repository each of five faults. It compares every branch with the
event log, counts the builds' processes, and exits with status 1 if a goal is missed.
