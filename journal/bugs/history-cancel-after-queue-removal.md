# After the removal of its queue, a cancellation said that the change does not exist

Found by a model, as a tester, on real processes. A client that repeated its request got 404.

**Cause.** The command went to the default queue.

**Fix.** Cancellations, urgencies, confirmations and reverts of such a change are answered from the history. See [queue-identity.md](../queue-identity.md).

**Cost.** None.

**Test.** `QueueAccessTest.writesForChangeOfRemovedQueueAreAnsweredFromTheHistory`.
