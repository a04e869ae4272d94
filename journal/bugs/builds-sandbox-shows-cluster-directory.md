# The sandbox showed other nodes' files

A model, as tester, added a directory above the cluster's to the sandbox. A build on a worker from `add-worker` then read the administrator's
token, and a build in a CI job rewrote another job's checkout, so that a defect landed.

**Cause.** The sandbox hid only its own data directory, and took the parent of its configuration's directory for the cluster's.

**Fix.** mergeq's directories are recognized by their content: `cluster.lock`, `process.lock`, and a new marker above the data directories of CI jobs, which also covers
jobs that start later. Before a command starts, the node searches the visible directories for these and for configuration files. Writable directories above a hidden
one become mount points, so that a command cannot rename them. A data directory that is itself added is refused.
A registry of running nodes was rejected by reasoning: it would miss a cluster's directory on which no node runs.

**Tests.** `BubblewrapSandboxTest.hidesEveryClusterAndNodeBelowAConfiguredPath`, `hidesClusterInsideAnInstallationOnPath` and `refusesToShowADataDirectory`.

**Cost and limits.** The search delays a command's start in proportion to the added directories. Its result is reused for ten times its duration.

**A directory that is created later.** A mount cannot hide what does not exist yet. A node therefore looks through `/proc` for running builds that see its data directory, and waits for
them before it writes its mirror (`newNodeWaitsForABuildThatSeesItsDataDirectory`). A target command's sandbox is replaced once a search finds a new directory (`hidesADataDirectoryThatIsCreatedBetweenRuns`).
Killing those builds was rejected, because they would count as failed. A build that starts while a search's result is still reused can miss the new directory.
