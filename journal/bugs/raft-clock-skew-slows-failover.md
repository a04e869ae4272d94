# One wrong clock made a failover take 6 s

Found by a model, as tester. After a replay, a follower's queue clock lagged by the idle time, so no wall clock confirmed it, and as the new leader it waited 5 s for the dead one's time. A follower now synchronizes its clock with a majority when it becomes ready. A shorter wait was not built, because it would stamp more events early.

**Test.** `RestartedReplicaTest`. **Cost.** Up to ten calls per peer at each start.
