# The leader warned of lost pins that were only new

**Found** by a model, on [800 workers](../real-git-farm.md). "The remote has lost the pins of 1 changes" appeared every few minutes, and 171 times in an hour of 12,000 changes.

**Cause.** The leader lists the pins and then reads the queue, so the pin of a change that was accepted in between was absent from the listing. Pushing it again did no harm.

**Fix.** Before it takes a pin for lost, the leader lists the pins again. That costs one request in such a round.

**Test.** `SharedPinsTest.pinOfAChangeAcceptedAfterTheListingIsNotLost`.
