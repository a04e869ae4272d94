# An interrupted restore left an empty queue

Found by a model, as tester. See [bugs/ops-restore-archives-restored-state.md](ops-restore-archives-restored-state.md), which has the same cause and fix.
