# A leader that no peer could call kept leading

Found by a model, as tester. See [bug-raft-link-fault-blocks-snapshot.md](bug-raft-link-fault-blocks-snapshot.md).
