# The defective changes of a long backlog fail slowly (open)

Found by a model, with `fault-tests/run random` on `abbdee61`, seed 1. After 30 minutes of faults, 6,534 changes were pending. The scenario allows 1,700 s to drain them, and ended with 1 still pending, so its records were not verified.
The last 120 changes all failed, in 748 s, with about 60 of 800 slots in use at first, and under 10 at the end.

**Cause.** These changes need one more build each, and it is funded only after the changes ahead are final. Conflicting ones thus fail one build duration apart.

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

**Why it is open.** More samples would cover at most the 43, and enlarge every snapshot. Two other fixes were not tried, because they change the evidence on which a valid change can fail, and no time remained to run the scenario again:
to store with each failure whether the farm was working, or to fund the confirming build while the change still has dependencies. The latter must also keep its check, which newer checks displaced within about 40 s in this run.

**Tests.** `BacklogFailureTest` has the six changes, and is expected to fail, as is the scenario.
