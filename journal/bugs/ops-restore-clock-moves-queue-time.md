# The restoring machine's clock moved the queue's time

Found by a model, as tester. See [bugs/ops-restore-prints-wrong-time.md](ops-restore-prints-wrong-time.md), which has the same cause and fix.
