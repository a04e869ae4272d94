# A leader that no peer could call kept leading

Found by a model, as tester. See [bugs/raft-link-fault-blocks-snapshot.md](raft-link-fault-blocks-snapshot.md).
