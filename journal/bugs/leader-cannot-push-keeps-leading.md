# A leader that could not push kept leading

A model found it. By reading: its probe only listed refs, and nothing probed the CI.

**Cause.** Neither was part of a node's fitness.

**Fix.** The probe of a git server includes a dry run of a push, Buildbot is a further remote, and a problem of the CI starts the probes. A CI with only a cancel request has no probe. The move of the leadership was not run on processes.

**Cost.** During an upgrade with Buildbot, leadership does not move to a node of release 0.6 for a remote's sake.

**Tests.** `RepositoryRemotesTest`.
