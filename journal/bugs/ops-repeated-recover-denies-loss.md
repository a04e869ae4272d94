# A repeated recovery denied the loss

Found by a model, as tester. See [bugs/ops-recover-beside-live-leader.md](ops-recover-beside-live-leader.md).
