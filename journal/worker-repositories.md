# Workers with several repositories

## Problem

A worker had one mirror, one checkout and one cache for each slot, and one URL in its configuration. With 200 repositories and 1,000 workers, four things had to be decided:
where credentials live, what is shared on a disk, which worker gets a build, and what a dead remote may cost the others.

## Credentials

| Option | Result |
| --- | --- |
| The cluster's read-only token for every repository on its host | No setup, but a relative URL in `.gitmodules` then reads any of them |
| A file for each repository on each worker | Adding a repository means editing 1,000 machines and every CI image |
| The URL in the queue's settings | The log would hold a secret |
| The coordinator adds `worker_url` to each request | Chosen. The stream is authenticated, and a worker must be able to read every repository anyway |

A worker's own entry still wins, for a mirror. Sandbox variables and paths stay on the worker, because they name its files, and are not inherited from the cluster's own repository.

Separate tokens do not help where the worker's account reads everything, as with one SSH key or local paths. The old rule, that a URL must have landed, is no barrier there: the writers of one
repository can land it. So a request lists the other repositories, and the checkout refuses them. Comparing whole URLs would miss `git@host:a/b` for `https://host/a/b`, so the key is the last two
path segments. That also refuses an unrelated `a/b` on another host, which `readable_repositories` lifts, and misses a former name. An allowlist would miss nothing, but would break every existing submodule
on the day that a second queue is added. A submodule is therefore also checked by its fence (bugs/submodule-former-name.md). A forbidden `.lfsconfig` is ignored and not refused, or no change could repair it.

## Disk

Reusing a slot's directory for another queue would have kept the old layout, but a downgraded worker would then find another repository's cache in it. Directories therefore have the hashes of repository
and branch in their names, and the default queue keeps its names. Branches share a mirror but no cache, because a layer counts as landed by comparing file versions with one mainline.
One bound covers everything: a mirror lives as long as one of its checkouts.

## Which worker

The state machine chooses the session, so the choice must follow from replicated state. A throwaway model had 100 workers of 8 slots with 24 checkouts each, 200 repositories with Zipf weights,
builds of 12 to 25 minutes, and one seed. The table shows the share of the last 20,000 builds that clone, and that start without a cache.

| Offered load | Most free slots (as before) | Rendezvous hashing | Exact knowledge of each worker's checkouts |
| --- | --- | --- | --- |
| 50% | 52%, 58% | 0.3%, 1.4% | 0.1%, 0.6% |
| 90% | 54%, 64% | 7.4%, 14% | 1.6%, 2.9% |
| 105% | 53%, 64% | 54%, 65% | 53%, 64% |

Hashing was chosen. It has no state, and survives a worker's restart. Exact knowledge is better near saturation, but needs a log entry for each eviction, or a copy of the eviction rule in `core`.
On a saturated farm there is one free slot and so no choice; only an allocator that picks the build for the slot could help there.
The cluster's own repository keeps the old rule, which spreads load, because every worker keeps its mirror.

## Dead remotes and earlier releases

A build waited two minutes for its remote in its slot, and was then funded again, so a dead remote held its queue's whole share for nothing. Now the worker gives up after 3 s and names the repository in its
heartbeat. `SetSessionLimits` stores that, and the queue then has no free slot on that worker. A fault that only one worker has, such as a missing key, sends the builds to the others.
Each repository has its own fetch threads, and a step that hangs holds only a checkout of its own branch. A cluster with one repository keeps the two minutes, because nothing else wants the slots.

The same command marks a worker of release 0.5. Making that the default for a new session would be safer by construction, but a CI job's release is unknown until it connects, after its build was funded.
So the dispatcher never sends such a worker a request that it would misread, and sends a cancellation instead. Releasing the slot directly would be wrong if the settings had changed after an earlier start.

## Not solved

A mirror that lags, and a dead server of a submodule or of Git LFS, still hold a slot for two minutes, within the queue's share. They concern single commits, so refusing the repository would stop valid builds.

## Exact rules and limits in release 0.6

### Workers and CI jobs

If two running workers have one name, the leader refuses the later one after a few seconds, until the first has stopped.

### Several repositories

Workers and CI jobs build every queue without further configuration. Each build names its repository and branch, and brings the repository's read-only URL.
A worker of release 0.5 gets only the builds of the queue `default`, and none while that queue has a build command or timeout of its own.

- A worker keeps one mirror for each repository, and separate checkouts and caches for each branch. It keeps 16 checkouts more than it has slots, or `build.max_checkouts`,
  and deletes the least recently used. A mirror goes with its last checkout, except that of the cluster's own repository.
- The builds of a further repository go to the same workers while those have free slots, so that they find its caches.
- In a cluster with several repositories, a worker gives up a repository's builds once its remote has failed for 3 s, or been silent for 20 s. It gets no more of them until that remote answers,
  which it tests at least once a minute. `mergeq status` shows `worker_cannot_fetch`, and the error is in the builds' logs.

### Disk space

Before each build, a worker deletes the checkouts and caches of idle slots until a quarter of the space and of the inodes that other programs leave is free, or 10 GiB.
The least recently used slot goes first.

A build that fails on a full disk runs again, alone and without any cache. The worker also clones the repository again if its copy takes much of the disk.
If the disk fills again, the worker builds the mainline alone:

| Result | What happens |
| --- | --- |
| The build had half of the disk or 16 GiB, and the mainline needs less than half of that | The build fails with `the build filled the worker's disk` |
| Otherwise | The change waits or is built elsewhere, and `mergeq status` shows `worker_disk_full`. Delete other files, or enlarge the disk |

A disk counts as full below 256 MiB, or a quarter of a smaller one, and also when it is nearly full and the log says `No space left on device`.
If the log says `Disk quota exceeded`, it counts as full unless the worker can still allocate 1 GiB.

### A mirror that lags

A worker retries a commit that its remote lacks for 2 minutes, and then gives the build up. That never counts against the change, and `mergeq status` shows `worker_cannot_fetch`.
The same holds for a submodule with a relative URL, unless the coordinators find that their remote lacks the commit too.
An object that the Git LFS server lacks fails the build, so name the primary's LFS server in `.lfsconfig`.

### Credentials

A worker must not be able to push, so it never gets the credentials in `--repository`. For a private repository, pass `--worker-repository` a URL with a read-only
token, or give the worker's account a read-only deploy key. At start, a worker checks that the remote refuses a dry run of a push, and exits if that check fails
or gets no answer for two minutes. On a local cluster, where coordinators share its account, that account's credentials are exempt.

For a further private repository, pass `--worker-repository` to `mergeq connect`, or set `worker_url` in its file. Coordinators send that URL
with each of its builds, and never write it to the replicated log. A worker makes the same check before its first fetch, and refuses the repository if it could push.
Give each repository a token that reads no other.

### Dispatch

A run of a further repository goes to the first worker with a free slot in an order that depends only on the names of both. A heartbeat names the repositories that its worker cannot reach, and
