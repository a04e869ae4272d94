# A recovery printed the time of an uncommitted entry

Found by a model, as tester. See [bug-ops-recover-beside-live-leader.md](bug-ops-recover-beside-live-leader.md).
