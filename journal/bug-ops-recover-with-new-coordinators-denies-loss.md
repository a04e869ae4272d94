# A recovery without any log denied the loss

Found by a model, as tester. See [bug-ops-recover-beside-live-leader.md](bug-ops-recover-beside-live-leader.md).
