# `add-coordinator` chose a removed name

Found by a model, as tester. See [bug-ops-interrupted-add-coordinator.md](bug-ops-interrupted-add-coordinator.md).
