# A hold let the later of two conflicting changes win

Found by a model, as tester. The earlier one was held as a suspect, and then failed.

**Cause.** Its dependent's failures cannot tell a defect from a conflict.

**Fix.** A suspect needs a failed build of its own. The pull request scenario again requires the earlier change to land. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `FailureCauseTest.changeWithoutAFailureOfItsOwnWinsItsConflict`, which fails on 7c3a4259.
