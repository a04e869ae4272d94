# `cluster recover` after a lost majority landed a change twice

Found by a model, as a tester. It has the cause and the fix of [the same bug after a restore](bug-ops-restore-lands-change-twice.md). A recovery still does not pause landing.

Test: `RestoredQueueTest`.
