# A suspect's hold outlasted its former dependencies

A model found it with `audit/run --scenario urgency`: the release came 3.6 s late.

**Cause.** The hold waited for every conflicting change with a smaller rank, which includes later changes that became urgent.

**Fix.** Under rules version 4 it waits only for changes with a smaller sequence.

**Test.** `SuspectHoldTest.doesNotWaitForALaterChangeThatMovesAhead`. The unit test fails on 98e4f8d1.
