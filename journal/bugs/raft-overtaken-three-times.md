# A change was overtaken three times

Found by a model, as tester. It had arrived during a round of moves.

**Cause.** The round kept the sequence of its first move.

**Fix.** Each move extends it. A release still gives a change a new count, with its new index. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `MoveTest.changeThatArrivesDuringARoundIsPassedInOnlyTwoRounds`.
