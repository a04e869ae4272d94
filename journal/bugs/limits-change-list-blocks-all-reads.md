# `cancel --author` failed on a backlog with shared targets, because listing was quadratic

**Found by** a model that tested real processes.

**How it showed.** With 10,000 pending changes that shared 200 targets, `mergeq cancel --author` exited with status 3 and cancelled nothing. Reads of other queues waited 5 to 11 s.

**Cause.** Each row counts its dependencies, and that visited every earlier change once for each shared target: 2 billion steps for the last page.

**Fix.** Targets with the same changes share one queue, and `ConflictSearch` stops when nothing remains to be found: see [bounded work](../bounded-work.md). Some shapes remain costly, so a page also
ends after 20 million steps. The counts are still exact; a cap on them was not needed.

**Cost.** A page can have fewer changes than `limit` and still have a `next_cursor`. The client of 0.6 already follows the cursor.

**Test.** `BoundedWorkTest` counts the steps at 50 and 500 targets, and `ReadRoutesTest.pageEndsEarlyWhenItsDependenciesAreCostlyToCount` those of a page.
