# `cancel --author` fails on a backlog with shared targets, because listing is quadratic (open)

**Found by** a model that tested real processes. No fix was tried.

**Trigger:** 10,000 pending changes of one author share 200 targets, like edits of a library with 200 dependents. An administrator runs `mergeq cancel --author bot`, the documented remedy for a burst.

**Expected:** they are cancelled. **Got:** exit status 3, "no coordinator served the request", and nothing is cancelled. Each retry occupies another coordinator's only `mergeq-read` thread, so reads of other queues wait 5 to 11 s. With 700 changes of 10,000 targets, one page took over 30 s, the next read got 429, and `change-search` took 12 s.

**Repeated:** 2 of 2. **Control** (one shared target): all are cancelled.

**Cause:** `ChangeMapper.toSummary` calls `Conflicts.countDependencies` for every row. That visits every earlier change once for each target, so a page costs rows × targets × backlog: 2 billion steps for the last one.

**Fix to try:** stop counting at a cap, or when the longest target queue already holds all earlier changes. End a page after a work limit, and let `cancel --author` read only ids.

**Test.** `known-bugs/limits-change-list-blocks-all-reads.py` is expected to fail.
