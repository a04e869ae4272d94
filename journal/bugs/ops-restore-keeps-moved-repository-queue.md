# After a restore, the remedy for a moved repository was refused

A model, as tester, found this regression of [the check for a repository's file](ops-moved-further-repository-lands-on-old-url.md). The message advised cancelling the queue's changes, which waits for a fence that a queue without its file never records.

**Fix.** The message and the manual advise `queue remove --force`, which works with and without a restore. Recording the fence at the old URL was rejected: a restored change may have landed at the new one, so that would prove nothing. A plain `cancel` is still refused there.

**Cost.** None.

**Tests.** `QueueSupervisorTest.queueWhoseFileGetsAnotherUrlStopsUntilItIsAddedAgain` runs the advised command, and `FencedQueuesTest.restoredQueueOfARepositoryThatIsGoneIsRemovedAsTheRefusalAdvises` does so after a restore.
