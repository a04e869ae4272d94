# A deposed leader could push removed commits again

[git-assumptions.md](../git-assumptions.md) admitted it. Its push could succeed after its successor had landed the same intent and an operator had rewound the mainline.

**Cause.** Both leaders pushed the same fence, and git skips the compare-and-swap of a ref that already has the new value.

**Fix.** An intent is pushed at most once, by the step after the one that opened it. Any other attempt abandons it, unless it has landed. That costs one more push of the fence after a failover. A random value in the fence was rejected: a leader of release 0.4 would not recognize it.

**Test.** `LandingIntentTest.deposedLeaderCannotRestoreCommitsThatOperatorRemoved`, which replaces the test that a new leader pushes the same commits.
