# A wrong option freed slots without a bound

A model found it. By reading: a wrong `--ci-fail-fast` or too short a `--ci-timeout` released runs that still executed.

**Cause.** Nothing read a run after its release.

**Fix.** Such a run is watched, and charged again. See [the limits](../team-ci-verdicts.md#wrong-options). The refutation is replicated, so no later leader trusts the option until its value changes or it is removed.

**Partly open.** The budget is exceeded until the first evidence. No fix can prevent that, because a wrong option and a right one give the same reports until then. Nothing detects a CI that builds the fence despite `[skip ci]`.

**Cost.** Three reads for each such release. Rules version 6 gets the commands `ChargeCiBranch` and `SetCiRefutations`, and the snapshot a field.

**Tests.** `CiSimulationTest.wrongOptionIsNamedAndNoLongerTrustedOnceAReleasedRunRefutesIt`.
