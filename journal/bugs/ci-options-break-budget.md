# A wrong option freed slots without a bound

A model found it. By reading: a wrong `--ci-fail-fast` or too short a `--ci-timeout` released runs that still executed.

**Cause.** Nothing read a run after its release.

**Fix.** Such a run is watched, and charged again. See [the limits](../team-ci-verdicts.md#wrong-options). **Partly open:** the budget is exceeded until the first evidence, and nothing detects a CI that builds the fence despite `[skip ci]`.

**Cost.** Three reads for each such release. Rules version 6 gets the command `ChargeCiBranch`.

**Tests.** `CiSimulationTest.wrongOptionIsNamedAndNoLongerTrustedOnceAReleasedRunRefutesIt`.
