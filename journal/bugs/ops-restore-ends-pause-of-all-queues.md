# The procedure after a restore ended a pause of all queues

Found by a model, as a tester, on real processes. The `resume --all-queues` that ends the restore's pause also ended the incident's, and no output named it. A recovery overwrote it.

**Cause.** Only a queue's own pause was carried over.

**Fix.** Both now carry a pause of all queues over as each queue's own pause. `restore` and `resume --all-queues` name it.

**Cost.** Each queue or pattern then needs its own `resume`.

**Test.** `FencedQueuesTest.restoreKeepsAPauseOfAllQueuesAsThatOfEachQueue`, `EpochCommandsTest`.
