# `verify` misses an exceeded budget on a busy cluster (open)

Found by a model. While the cluster is busy, `WorkerBudgetCheck` skips the builds without a recorded stop; see [audit.md](audit.md). `replay` also once reported a duplicate build after a change
was made urgent, although the two builds had different assumptions.

No fix has been attempted, and no test shows it yet.
