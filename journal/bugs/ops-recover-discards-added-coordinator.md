# A recovery ignored an added coordinator

Found by a model, as tester. See [bugs/ops-recover-beside-live-leader.md](ops-recover-beside-live-leader.md).
