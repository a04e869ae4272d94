# `mergeq workers` crashed on release 0.2

Found by a model, as tester. That release omits `lost_workers`, which `ClusterStatus` now defaults to an empty list. `ClusterStatusTest` covers it. No cost.
