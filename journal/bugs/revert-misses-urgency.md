# A revert could miss its urgency, and a retry undid `urgent --clear`

Found by a model, by reading. It was not reproduced before the fix.

**Cause.** The urgency was a second entry, which a crash could lose, and which every retry sent again.

**Fix.** Both commands are in one entry. A retry sends the urgency only if the change has never had one, as when release 0.6 accepted it.

**Cost.** After `urgent --clear`, a repeated `revert` leaves the change as it is; use `mergeq urgent`.

**Test.** `RevertIT.retryDoesNotQueueACancelledRevertAgain`. No test kills a coordinator between the two commands.
