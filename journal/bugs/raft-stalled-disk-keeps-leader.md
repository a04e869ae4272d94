# A leader with a stalled disk kept the leadership

Found by a model, as tester. See [bugs/raft-full-disk-blocks-cluster.md](raft-full-disk-blocks-cluster.md).
