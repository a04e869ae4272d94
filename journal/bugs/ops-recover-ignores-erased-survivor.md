# A recovery beside a damaged survivor did not pause

Found by a model, as tester. One of three coordinators was lost, another's disk was damaged or empty, and the third had been down. `cluster recover` reported no loss, and a cancelled change landed.

**Cause.** It compared only the declared coordinators with a majority, although each poll says who has lost its log.

**Fix.** Those count too. A coordinator without a log cannot name the time of the loss, so it answers `unavailable` if a peer has one, and the command asks the next.

**Test.** `DeadMemberTest.recoveryCountsASurvivorThatHasLostItsDisk`.

**Cost.** Such a recovery pauses landing even if the remaining log happens to be complete. The command must reach a coordinator that has a log.
