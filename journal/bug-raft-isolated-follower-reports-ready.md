# An isolated follower reported ready

Found by a model, as tester. See [bug-raft-link-fault-blocks-snapshot.md](bug-raft-link-fault-blocks-snapshot.md), which has the same cause and fix.
