# The mask for secrets renamed a failed target

A model, as tester, gave the lead. With `--sandbox-env SERVICE=backend`, every build on a real cluster reported the failed target `$SERVICE` instead of `backend`, so no failure counted for that target.

**Cause.** The worker masked the values of added variables in each line of the list.

**Fix.** The names of the build's own targets are public, and stay. If any other line has such a value, the worker reports no target, as for a command that writes no list.
Error locations are no longer masked, because they never leave the worker.

**Tests.** `BuildIsolationTest.failedTargetKeepsANameThatContainsAConfiguredValue`. `logAndReportHaveNoConfiguredValue` now expects no target instead of a masked one.

**Cost.** A build of `*` that fails in a target with such a name gives no list.
