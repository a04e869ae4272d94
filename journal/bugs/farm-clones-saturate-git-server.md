# The first fetches of a new farm stopped submissions and landings

**Found** by a model, in [the first run of real git changes on 800 workers](../real-git-farm.md). 760 clones ran at once, submissions failed after minutes, and nothing landed.

**Cause.** A worker cloned inside its first build, and nothing bounded the clones of different workers. They all finished late, while their builds held slots and the coordinators could hardly reach the server.

**Fix.** A clone needs a permit from the first coordinator that answers, which grants 32 for each remote in the order of arrival. A permit is an open call, so it ends with its connection, and nothing is replicated.
A new worker clones the cluster's own repository at its start, and refuses that repository's builds until then, as it does for an unreachable one. After two minutes `status` reports that as `worker_cannot_fetch`.

**Not chosen.** A random delay cannot know the size of the farm or the repository. A limit on funding would need a rules version and the workers' mirrors in the state.

**Cost.** There is one new call. With coordinators of release 0.6, workers clone without a permit. A farm whose server could serve more than 32 clones at full speed starts more slowly, and slow holders delay the others for up to the
clone's timeout of an hour. After a coordinator's restart, 32 more clones can start. CI jobs and the clones of further repositories wait inside their slot. Submodules and Git LFS need no permit.

**Tests.** `ClonePermitsIT`, `FirstCloneTest` and `ClonePermitClientTest`.
