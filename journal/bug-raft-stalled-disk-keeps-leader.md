# A leader with a stalled disk kept the leadership

Found by a model, as tester. See [bug-raft-full-disk-blocks-cluster.md](bug-raft-full-disk-blocks-cluster.md).
