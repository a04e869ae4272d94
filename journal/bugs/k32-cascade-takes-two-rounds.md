# Doomed builds were preempted in two rounds

A model found it while testing or measuring release 0.4. The test reproduced it with 19 builds and then 1.
After the fix, `benchmarks/run cluster-refund --one-target` ran 15 trials. In 8, one commit preempted all 32 to 61 builds. In 6, a commit of 64 (once 61) came first, and the other 1 to 7 followed within 23 ms:
the leader commits a round in parts of 64 commands. The log does not name rounds, so that they were one round is an inference. One trial preempted nothing.

**Cause.** A head lost at most one build per round.

**Fix.** It loses all that are worth too little. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `AdaptivePlannerTest.preemptsTheDoomedBuildsBehindAFailureInOneRound`, which fails on 7c3a4259.
