# `sh -c`, computed scripts, traps and unawaited jobs hid failures

See [bug-builds-failed-substitution-ignored.md](bug-builds-failed-substitution-ignored.md), which has the same cause and fix.

A script in a variable and a job that nothing awaits are refused at start, with a rewrite. Neither can be run exactly: the first is unknown until it runs, and the second may be a server or a slow test.
