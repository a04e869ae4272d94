# Behind a lagging mirror, a build lacked a tag or failed for an LFS object (open)

A model listed it from the limits of [an earlier fix](builds-stalled-mirror-fails-changes.md).

**Cause.** The worker took its remote's tags, and its answer that an object is missing, for the primary's.

**Not applied.** The fix is [a patch](lagging-mirror-lacks-tag-or-lfs.patch). With it, only `ArchitectureTest.coordinatorSubpackagesHaveNoCycle` fails, because `rpc.SubmoduleEndpoint` calls
`pullrequests.GitCredentialRefresher.resolveUrl`. That method must move to a package that both may use. Until then, `CheckoutContentTest` has an expected failure.

**The patch.** A request has the key of the primary's URL. A worker whose remote has another key asks a coordinator (`MirrorLag`, `PrimaryReader`):

- **Tags.** It sends digests of 1,024 buckets of its tags, and gets the primary's tags of the buckets that differ, and the objects of annotated tags that it lacks. The checkout has those whose
  commits the worker has. If no coordinator can list the tags, the build waits under `worker_cannot_fetch`.
- **Git LFS.** A missing object fails the build only if a coordinator's `git lfs fetch` from the primary misses it too, or if `.lfsconfig` names the server. Otherwise the build waits.

| Option | Problem |
| --- | --- |
| Wait until the mirror has the primary's tags | A mirror that filters tags stops every build, so it needs an option |
| Put the tags into the request | Requests are made on the state thread, and a repository can have 100,000 tags |
| Ask the coordinator whether the remote is a mirror | A coordinator that hangs would delay the builds of clusters without one |

**Cost.** Two new calls and a new field. Behind a mirror, each build waits for one listing of the primary's tags, which concurrent builds share, at up to two a second. Coordinators need `git-lfs`
to fail a change for a missing object. Without a mirror, nothing changes.

**Limits.** A submodule has its mirror's tags. An annotated tag whose message is not in UTF-8 is a lightweight one until the mirror has it.

**Tests.** `MirrorLagTest`. On a real cluster with a stopped mirror, a change that needed a new annotated tag landed, one with a new object waited with the problem and then landed, and one whose object
existed nowhere failed.
