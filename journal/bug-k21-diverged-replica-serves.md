# A diverged replica served an idle queue without limit (partly fixed)

Known from [rules-version.md](rules-version.md). Replicas compare digests only at a log entry, and an idle queue has none. A replica diverges in its replay, so each
coordinator now commits an entry 1 s and 31 s after it is ready, if that entry would have a digest. I first let the leader commit one every 30 s, but an idle queue then never stops writing.

**Test.** `RestartedReplicaTest.restartedReplicaThatHasDivergedStopsOnAnIdleQueue`.

**What remains.** A diverged replica can still serve for up to 33 s. The known divergence needs a log of release 0.3, and that journal shows that no function of the stored state avoids it.

**Cost.** At most two entries per start.
