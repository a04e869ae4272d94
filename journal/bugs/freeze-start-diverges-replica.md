# A restored replica moved an urgent change at the start of a freeze

Found by a model, by reading. A test reproduced it: only the restored replica emitted the move.

**Cause.** A snapshot always restored the order as stale, and a freeze lifts the limit on moves without a command.

**Fix.** The snapshot stores the flag, under every rules version, because that only makes a restored replica equal to the others. The digest of the state was not extended.

**Cost.** One new field. A snapshot of release 0.6 lacks it, and is restored as before.

**Test.** `FreezeTest.restoredReplicaAlsoLeavesAnUrgentChangeBehindAtTheStartOfAFreeze`.
