# A comment crashed `add-coordinator`

Found by a model, as tester. See [bug-ops-restore-keeps-commented-cluster-id.md](bug-ops-restore-keeps-commented-cluster-id.md), which has the same cause and fix.
