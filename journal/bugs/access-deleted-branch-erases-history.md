# The removal of a queue hid its changes and events

Found by a model, as a tester, on real processes. A consumer that lagged lost verdicts with status 200.

**Cause.** Rights and selections came from the live queue.

**Fix.** They come from its lifetime. A removed queue's name serves its events up to the removal, and then answers 404. See [queue-identity.md](../queue-identity.md).

**Cost.** A list of all queues also reads the removed ones that can contribute to the page.

**Test.** `QueueAccessTest.recordsOfRemovedQueueKeepTheirRights`.
