# A worker that lost every build was not quarantined

Found by a model, as tester. Another worker passed the same builds.

**Cause.** A pass contradicted losses only from the third on, and none if it landed the change.

**Fix.** It contradicts each. The limit of a third now rounds down. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `FailureCauseTest.workersThatLoseEveryBuildAreQuarantined`, which fails on 7c3a4259.
