# Urgency on a deep stack stalled the coordinator

A model found it while testing or measuring release 0.4. For 6,000 changes behind 5 others, the state machine took 2.2 s and the planner 30 s, on a loaded machine.

**Cause.** Each move sorted all dependencies, and the planner inserted every moved change at once.

**Fix.** A move reads only the changes that it passes, and the planner admits a large move in steps. That takes 0.7 s and 0.08 s. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `AdaptivePlannerTest.moveOfADeepStackTakesLittleWorkAtOnce`, which fails on 7c3a4259.
