# `cluster recover` after a lost majority landed a change twice

Found by a model, as a tester. It has the cause and the fix of [the same bug after a restore](ops-restore-lands-change-twice.md).

A recovery without a majority can also lose a cancellation, and the cancelled change then landed before an operator could cancel it
again. The epoch's first entry now pauses landing, as that of a restore does. It does so only if a change is undecided, so the recovery
of an idle queue needs no `mergeq resume`.

Tests: `RestoredQueueTest` and `EpochTest.lossOfMajorityPausesLandingIfCancellationsMayBeLost`.
