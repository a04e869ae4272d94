# An isolated follower reported ready

Found by a model, as tester. See [bugs/raft-link-fault-blocks-snapshot.md](raft-link-fault-blocks-snapshot.md), which has the same cause and fix.
