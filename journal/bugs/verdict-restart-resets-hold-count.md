# A restart let a suspect be held three more times

Found by a model, as tester. It was held six times.

**Cause.** The count was only in the planner's memory.

**Fix.** It is replicated. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `AdaptivePlannerTest.restartedPlannerHoldsASuspectAtMostThreeTimes`. The tester's script gives no result any more: its suspect never finishes a build, so it [is never held](verdict-k1-hold-reverses-conflict.md).
