# A lower budget cancelled builds

Found by a model, as tester. Hundreds were preempted.

**Cause.** Their values fell below the price floor with the budget.

**Fix.** Nothing is preempted while more slots are charged than the budget has. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `AdaptivePlannerTest.lowerBudgetCancelsNoBuild`, which fails on 7c3a4259.
