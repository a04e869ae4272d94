# The page forgot a change's queue

Found by a model, in a browser. Cluster and then Pause paused `default`, and the dialog named no queue.

**Cause.** A change's URL has no queue, so the links used the default.

**Fix.** They follow the loaded change, and each dialog of a queue's control names the queue.

**Cost.** None.

**Test.** `QueuePageIT`, in Chromium.
