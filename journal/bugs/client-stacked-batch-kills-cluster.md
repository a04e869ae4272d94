# One stacked batch stopped the queue for good

Found by a model, as tester. Its 1,000 changes inherited 100 million targets, also at each restart.

**Cause.** The limits read the request, and the state machine then added the targets of each parent.

**Fix.** Admission computes the stored targets, and rules version 4 bounds them too. In an older log, the stack children of an entry that inherits over 20 million targets are rejected if the operator asks for it. The first fix rejected them always, but release 0.4 with a large heap can apply such an entry and acknowledge its retry. A smaller entry that does not fit needs one start with a larger `-Xmx`. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `PendingChangeLimitTest.refusesAStackWhoseInheritedTargetsExceedALimit`, `OversizedStacksTest`.

**The upgrade step, run once.** Release 0.4 logged 1,000 changes that inherit 18 million targets, and answered nothing for over 30 s. With `-Xmx12g`, this release served them after about a minute.
`mergeq cancel` of the first timed out, and took effect two minutes later. After a snapshot, the default heap sufficed again.
