# The defective changes of a long backlog failed slowly

Found by a model, with `fault-tests/run random` on `abbdee61`, seed 1. After 30 minutes of faults, 6,534 changes were pending. The scenario allows 1,700 s to drain them, and ended with 1 still pending, so its records were not verified.
The last 120 changes all failed, in 748 s, with about 60 of 800 slots in use at first, and under 10 at the end.

**Cause, in release 0.5.** These changes need one more build each, and it is funded only after the changes ahead are final. Conflicting ones thus fail one build duration apart.

- Each of the 120 had been held, but was back in the queue before those 748 s. The holds only gathered the defective changes at its end.
- 93 had already failed twice or more. Once their dependencies were final, the failure was deferred, and a confirming build of about a minute began. 24 others failed with a later round of ordinary builds or with the evidence that they had, and 3 failed with their parents.
- The planner funds nothing for a change whose failures decide its path (`FailureScope`). It does not ask whether `FailureConfirmation` accepts them. `ConfirmationMonitor` funds the missing build only for a deferred failure, and a failure is deferred only when it no longer rests on a dependency.
- `FailureConfirmation` needs no further build if passed builds were funded just before and after a failure. That evidence decays: `AttributionState` keeps 512 samples of passes, and "just" is a twelfth of the current mean duration of a pass.
  The scenario's clients submit 1.5 changes a second whose builds take 0.5 s, which fills the samples and shortens that interval.

A script recomputed the samples from the events, approximately, for the 102 of these changes that had a failure since their release when they were last deferred. For 43, all failures were older than the oldest sample, and for 37 no samples were near enough.
The other 22 had that evidence, and what they lacked was not traced.

**In virtual time.** A chain of defective changes with builds of 60 s waits behind a build of 600 s, and no change is held. One short independent change arrives each second. The table has the seconds from the end of the slow build to the last failure.

| Variant | 6 changes | 12 changes |
| --- | --- | --- |
| Release 0.5 | 180 | 420 |
| Release 0.4 | 180 | 60 |
| 0.5, with a slow build of 450 s | 0 | 0 |
| 0.5, without the short changes | 0 | 0 |
| 0.4, without the short changes | 0 | 180 |
| 0.5, with 51,200 samples | 0 | 0 |
| 0.5, with 6,400 finished checks instead of 64 | 180 | 420 |

So release 0.4 has the fault too. Why its run of `random` drained in 13 minutes is not known, because its records were not compared.

**Fix.** The policy and the verdict now [share one account](../verdicts-on-the-leader.md) of the missing evidence, so the confirming build is funded while the change still has dependencies.
The leader keeps the passes around a failure while the change is pending, and has the queue retain its check.

A model of the scenario is five hours of `peak` at 2,800 changes an hour, plus an independent change of 10 s every 13 s, on one worker and without faults. About 8,000 changes are pending when the load ends.
The table has the simulated minutes for seeds 1 and 2, and the cases of `BacklogFailureTest` that fail.

| Variant | From the end of the load to the last verdict | From the last landing to the last failure | Failing cases |
| --- | --- | --- | --- |
| Release 0.5 | 413, 502 | 88, 102 | |
| The fix | 308, 350 | 21, 38 | None |
| Without the forecast | 381, 491 | 73, 126 | Displaced checks and a restart |
| Without retained checks | 307, 350 | 22, 38 | Displaced checks and a restart |
| With 512 samples of passes | 308, 350 | 21, 38 | None |
| Without all three | | | All three |

The forecast gives nearly all of the gain. Retained checks matter once a restart has lost the passes. The longer history of passes only saves builds.

**Tests.** `BacklogFailureTest` has a chain of twelve, also with displaced checks and a restarted leader. `FailureAssessorTest` compares the forecast with the verdict.
With the fix, `fault-tests/run random` passed its one run, seed 1 on 8 cores, with unchanged limits: 5,769 pending changes drained in about 900 of the 1,700 s allowed.
