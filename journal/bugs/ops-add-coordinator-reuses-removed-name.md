# `add-coordinator` chose a removed name

Found by a model, as tester. See [bugs/ops-interrupted-add-coordinator.md](ops-interrupted-add-coordinator.md).
