# An accepted command ran until its timeout

Found by a model, as a tester of [the shell rewriter's fix](bug-builds-failed-substitution-ignored.md). In `server & tests & wait $!`, the command waited for the server at its end.

**Cause.** One `wait` or `kill` anywhere counted for every job of the script.

**Fix.** `AbandonedJobs` decides for each job whether a `wait` or `kill` can refer to it. If none can, the command is refused with the rewrite `server || true &`.
Running it was rejected, because a server cannot be told from a test that nobody awaits. A job file that release 0.4 accepted runs as it did there.

The analysis is static. If a command reads a server's process id but never kills it, it still waits, and its log names the job.

**Tests.** `ShellScriptTest.refusesAmbiguousOrInvalidLine` and `runsRefusedJobOfAnEarlierRelease`.
