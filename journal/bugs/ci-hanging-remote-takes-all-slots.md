# Runs that could not be pushed took the whole budget

A model found it. While one repository's remote hung, another's pull request got no slot, and no problem was shown.

**Cause.** The ledger always offered the CI, and nothing released an unpushed run.

**Fix.** The leader records an outage. See [the options](../team-ci-verdicts.md#runs-that-cannot-be-pushed).

**Cost.** Rules version 6 gets the command `SetCiOutage`, the event `ci_outage_changed` and a snapshot field. A new leader funds runs again for 20 s.

**Tests.** `CiSimulationTest.runsThatCannotBePushedHoldNoSlots`, `TeamCiRunTest.outageReleasesOnlyUnpushedRunsAndFundsNoneUntilItEnds`.
