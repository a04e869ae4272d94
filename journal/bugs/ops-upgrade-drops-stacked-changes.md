# An upgrade dropped acknowledged changes

A second reader, a model, found this regression of the first fixes on real processes. Six of 110 were gone.

**Cause.** The limit on inherited targets applied to old logs.

**Fix.** It applies from rules version 4 on. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `SubmissionTest.limitsInheritedTargetsOnlyUnderTheNewRules`.
