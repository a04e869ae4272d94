# Doomed builds were preempted in two rounds

A model found it while testing or measuring release 0.4. The test reproduced it with 19 builds and then 1. The cluster benchmark was not repeated.

**Cause.** A head lost at most one build per round.

**Fix.** It loses all that are worth too little. [Exits from waits](waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `AdaptivePlannerTest.preemptsTheDoomedBuildsBehindAFailureInOneRound`, which fails on 7c3a4259.
