# Old disks went unnoticed if only a further queue had lost requests

A model found this by reading. The cluster answered 404 for an acknowledged change, or called a cancelled one pending.

**Cause.** Only a further queue's own fence covered its requests, and it was read once the queue had work.

**Fix.** The default queue's fence now covers the submissions, cancellations and landings of all queues. Every coordinator already reads it at its start.

Reading a queue's fence before the first answer about it was not built. A lost change has no queue, so a request by its id would need the fences of all repositories.

**What remains.** A cluster that cannot reach its own repository serves requests until it can. Refusing them would stop the API whenever a coordinator restarts during an outage of that remote. The last minute's requests have no fence yet.

**Cost.** While further queues are busy, the cluster's own repository gets a push of the fence every 30 s, even if its queue has never had a change. On a code host that counts against the push rate, and a CI that ignores `[skip ci]` builds each one.

**Test.** `FenceGuardTest.defaultFenceShowsTheLossOfARequestToAFurtherQueue`, which failed before.
