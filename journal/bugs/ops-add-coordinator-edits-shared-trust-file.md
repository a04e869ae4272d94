# `add-coordinator` edited a shared trust file

Found by a model, as tester. See [bugs/ops-restore-keeps-commented-cluster-id.md](ops-restore-keeps-commented-cluster-id.md), which has the same cause and fix.
