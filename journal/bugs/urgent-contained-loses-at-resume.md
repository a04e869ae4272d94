# A contained branch that became urgent just before `resume` lost to its container

A model found it by reading. The container had passed during the pause, and landed at once. The urgent branch then failed as empty.

**Cause.** Urgency did not end the hold `contained`. The leader proposed a retry, up to 1 s later, or 30 s after an earlier one.

**Fix.** From rules version 6 on, a transition in which moves are due first releases the contained changes that are urgent or have an urgent stack descendant. If the move limit
keeps one behind its container, the same transition holds it again. With an open landing intent, the release waits for its end, as moves do.

**Other options.** Refusing `BeginLanding` for the container would need the same condition in the lander, and a way to end the wait if the move is denied.

**Cost.** A changed result under rules version 6. The leader's retry remains for a move that the limit delays, and for version 5.

**Test.** `ContainedBranchTest.changeThatBecomesUrgentJustBeforeResumePrecedesItsContainer`.
