# A new queue started with a pause that every queue had ended

Found by a model, as a tester, on real processes. It was a regression of the fix of ops-new-queue-ignores-pause-of-all, and was never released.

**Cause.** Only `resume --all-queues` ended the stored pause.

**Fix.** It covers a new queue only while some queue has it. See [queue-identity.md](../queue-identity.md).

**Cost.** None.

**Test.** `AllQueuesPauseTest.pauseThatEveryQueueHasEndedCoversNoLaterQueue`.
