# `budget --dry-run` omitted the changes of removed queues

Found by a model, as a tester, on real processes. A low budget looked sufficient.

**Cause.** The slice of the history had only the live queues.

**Fix.** It has every lifetime. Queues of one name are replayed as one, with the latest settings.

**Cost.** None.

**Test.** `HistorySliceTest.includesTheChangesOfRemovedQueues`.
