# `confirm` after a restore stalled all queues and failed

**Found by** a model that tested real processes.

**How it showed.** With 3,000 restored changes on one target and 2,000 later ones that had builds, `mergeq confirm --all-queues` exited with status 3, and no queue accepted a
submission for 25 to 29 s.

**Cause.** Each returning change moved by itself. It listed every passed change, copied a set in each of their builds, and added an entry for each to the `OmissionIndex`.
Time and memory were the product of both numbers, on every replica. Urgent stacks and requeued stacks took the same path.

**Fix.** `MoveBatch` reads and updates a passed change once for all moves of a transition, and a request is divided among log entries by its number of targets: see
[bounded work](../bounded-work.md). The same scenario now delays another queue by up to 1 s, and the state thread uses under 0.5 s. With a second cluster on the same four cores, it was 4 s and 1 s.

**Cost.** No format or result changes. A landing reads each head whose builds omit over 256 changes. The client waits up to 20 s longer for one coordinator's answer to `confirm --all`.

**Test.** `BoundedWorkTest` counts the steps of a confirmation and of an urgent stack at 100 and 1,000 changes.
