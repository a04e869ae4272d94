# The restoring machine's clock moved the queue's time

Found by a model, as tester. See [bug-ops-restore-prints-wrong-time.md](bug-ops-restore-prints-wrong-time.md), which has the same cause and fix.
