# An accepted command runs until its timeout (open)

Found by a model, as a tester of [the shell rewriter's fix](bug-builds-known-k15-hidden-failure.md). A command now waits at its end for each job that it neither awaited nor killed,
so that no failed job is hidden. In `server & tests & wait $!`, the server therefore keeps the build running until its timeout. Release 0.4 passed it.

The tester's other forms now run or are refused. This one is open, because a server cannot be told from a test that nobody awaits. The fix stays, because the earlier bug landed defects.

Expected failure: `known-bugs/builds-accepted-command-fails-valid-change.py`.
