# A recovery ignored an added coordinator

Found by a model, as tester. See [bug-ops-recover-beside-live-leader.md](bug-ops-recover-beside-live-leader.md).
