# `sh -c`, computed scripts, traps and unawaited jobs hid failures

See [bug-builds-failed-substitution-ignored.md](bug-builds-failed-substitution-ignored.md), which has the same cause and fix.
