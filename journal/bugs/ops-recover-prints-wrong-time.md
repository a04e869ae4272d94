# A recovery printed the time of an uncommitted entry

Found by a model, as tester. See [bugs/ops-recover-beside-live-leader.md](ops-recover-beside-live-leader.md).
