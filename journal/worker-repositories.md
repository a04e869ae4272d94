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
on the day that a second queue is added. A forbidden `.lfsconfig` is ignored and not refused, or no change could repair it.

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
