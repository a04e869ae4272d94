# Every user saw other queues' jobs and the names of invalid files

Found by a model, by reading. `GET /v1/cluster` had all quarantines, and the summary of a queue the error of any file.

**Cause.** Neither was filtered by the user's rights.

**Fix.** Quarantines of unreadable queues are omitted, and only administrators see the text of a problem that can name another repository.

**Cost.** A worker can look healthy to a user although another queue has quarantined it.

**Test.** `QueueAccessTest.listOfWorkersOmitsTheQuarantinesOfUnreadableQueues` and `noRouteRevealsOrModifiesUnreadableQueue`.
