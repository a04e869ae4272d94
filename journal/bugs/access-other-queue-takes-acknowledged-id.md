# Another queue overwrote the alias of an acknowledged id

Found by a model, as a tester, on real processes. The repetition of the first request then created a new change, and a cancelled branch landed.

**Cause.** Aliases have one key space, but a queue ignored an alias whose change was in another queue.

**Fix.** An alias is a used id in every queue, and a used id cannot become an alias. The second request gets 409.

**Cost.** It applies from rules version 6, so not while a coordinator of release 0.6 runs.

**Test.** `BranchSubmissionManagerTest.aliasesAndIdsOfOneQueueAreUsedInAllOthers`.
