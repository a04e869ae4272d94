# Hardly anything landed while the leader isolated a declined change

Found by a model. While one change was retried alone, no other change was pushed.

The [isolation](git-transaction-hook-stops-landing.md) now alternates its retries with the independent changes. A new leader still starts the search again, which costs a few pushes.

Test: `FailureIsolationTest`.
