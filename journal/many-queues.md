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
