# Builds started with SIGQUIT blocked

A model, as tester, saw the mask. On a real cluster, a valid test that ends a child with SIGQUIT failed in every build, so the mainline was `broken`. Builds also inherited an ignored SIGINT from a worker that a script had started in the background.

**Cause.** Java 17 blocks SIGQUIT in its threads, and a child process keeps the mask. Bash does not reset it.

**Fix.** The watchdog starts the command through `env --default-signal`. An `env` without that option (BusyBox, or coreutils before 8.31) is left out, so there the mask stays.

**Test.** `WatchdogTest.commandStartsWithoutABlockedSignal`. **Cost.** One more short process per build.
