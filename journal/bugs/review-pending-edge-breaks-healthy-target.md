# A pending dependency made a healthy target count as broken

A second reader, a model, found this regression of [an earlier fix](verdict-new-target-check-is-empty.md). `lib` was broken, and a pending change added the edge `web -> lib`. The breakage then listed `web`,
which passed on the mainline. A defective change that added an unrelated target was held too.

**Cause.** The coordinator added targets to the request of a check, and the state machine did not know them. Their failure had to count for `web`, because only a fault on its own targets could hold the change.
The planner could not split such a check either, which had caused another regression: added targets exceeded the timeout together, and a healthy mainline stayed `broken`.

**Fix.** The report of a failed or lost build lists the dependencies that its tree adds (`BuildReport.addedDependencies`). They are part of `BuildFailure.getTargets`, so the ordinary rules check them, split that check,
and hold the change while one is broken. The rules for timeouts and direct pushes in `AddedDependencies` are gone.

Only a check that would run nothing is still extended. The analysis stores four substitutes, and the check takes one that is not broken and has failed least recently.
If all of them fail, the change is held, as in an outage. If one fails first, the new target has a fault until the next check.

**Cost.** Rules version 4 stores `added_dependencies`, so a broken added dependency can fail a change until a rolling upgrade has ended, as in release 0.4. A build that is lost with its session has no such list.
The analysis has `new_targets` and `substitute_targets`, which release 0.4 ignores.

**Tests.** `HeldChangeTest.changeThatAddsABrokenDependencyIsHeldAndItsTargetStaysHealthy`, `defectiveChangeFailsAlthoughItsAddedDependenciesExceedTheTimeout` and `AddedDependenciesTest`.
