# `confirm` after a restore stalls all queues and fails (open)

**Found by** a model that tested real processes. No fix was tried.

**Trigger:** the documented restore, with a budget of 8,000. The backup has 3,000 pending changes on one target. 2,000 later submissions on that target are repeated and get builds. An administrator runs `mergeq confirm --all-queues`.

**Expected:** it succeeds, and other queues keep working. **Got:** exit status 3, and no queue accepted a submission for 25 to 29 s; the state thread used 11 s of CPU time. With the default budget, 10,000 restored and 500 later changes, the stall was 20 s and 6,010 stayed unconfirmed.

**Repeated:** 3 of 3. **Control** (later changes on another target): no stall.

**Cause:** `QueueOrder.endDueDisplacements` moves the 1,000 changes of a request one at a time. For each, `MoveManager.reverseEdges` copies a `SequenceSet` in every build of every passed change (`Build.addDependencies`, `OmissionIndex.addOmissions`). One transition therefore costs released changes × later builds, on every replica. Every return of held changes uses this path.

**Fix to try:** move all due changes together, and update each build once with the whole set.

**Test.** `known-bugs/limits-confirm-stalls-cluster.py` is expected to fail.
