# An accepted command ran until its timeout

Found by a model, as a tester of [the shell rewriter's fix](builds-failed-substitution-ignored.md). In `server & tests & wait $!`, the command waited for the server at its end.

**Cause.** One `wait` or `kill` anywhere counted for every job of the script.

**Fix.** `AbandonedJobs` decides for each job whether a `wait` or `kill` can refer to it. If none can, the command is refused with the rewrite `server || true &`.
Running it was rejected, because a server cannot be told from a test that nobody awaits. A job file that release 0.4 accepted runs as it did there.

**A process id that is read, but never killed.** `kill -0`, a trap on `INT`, or `echo $!` still made such a command wait. `JobReferences` now counts only a `wait` or `kill` that can run
without a failure or signal. If all their operands are `$!` or variables that hold nothing else, it also knows which jobs they name.
The analysis is static, so a `kill` under a condition counts. If that condition is false, the command waits as it does for a test, and its log names the job.

**Tests.** `ShellScriptTest.refusesAmbiguousOrInvalidLine` and `runsRefusedJobOfAnEarlierRelease`.
