# A queue could be added before its coordinator had the connection

A model found it. By reading: if `queue add` reached a coordinator that lacked the repository's file, the queue took branches without a review.

**Cause.** The request did not say that the repository is connected.

**Fix.** The command that `connect` prints has `--code-host`, which such a coordinator refuses. A queue that is added without it is still plain git, because release 0.6 documents that.

**Cost.** A coordinator of release 0.6 does not know the new field.

**Tests.** `QueueSupervisorTest.refusesQueueThatCouldNotLand`.
