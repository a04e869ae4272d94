# A retry overtook an earlier held change

A second reader, a model, found this regression of the first fixes on real processes. It landed right behind the fix, and the earlier change then failed for their conflict.

**Cause.** The pass of a retry has two explanations: the change is the fix, or something else has repaired the mainline. The queue assumed the first.

**Fix.** A retry lands only after a check has failed that began after its pass, on the same mainline and on a worker that has passed a build since (`RetryOrder`). If a check passes instead,
the state machine holds it again and releases all changes in the order of their acceptance.

**What failed.** Postponing retries while a fix is in the queue missed those that already ran, and every repair from outside. It stays, because it saves builds.

**Test.** `HeldChangeTest.retryThatRunsAtTheRepairFollowsTheEarlierHeldChange`. `LivenessTest` now also rejects a reversed conflict between held changes. The unit test fails on 98e4f8d1.

**Cost.** A fix that was held lands one check later.
