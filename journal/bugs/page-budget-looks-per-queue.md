# The budget looked like one queue's setting

Found by a model, in a browser. Its button was in the queue's card.

**Cause.** The card predates several queues.

**Fix.** With several queues it has the card "All queues", and its dialog says so.

**Cost.** None.

**Test.** `QueuePageIT`, in Chromium.
