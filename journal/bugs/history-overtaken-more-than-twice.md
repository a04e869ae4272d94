# Urgent changes overtook one change more than twice

Found by a model, as a tester. Five did, each after the previous one had landed.

**Cause.** All moves within five minutes counted as one round, on the assumption that their stalls overlap.

**Fix.** From rules version 6, the verdict of a moved change ends the round. Counting each move was rejected by reasoning: an urgent stack, or a revert of three changes, discards the builds only once. The manual now states that rule.

**Cost.** With short builds, a third urgent change waits behind the changes that were overtaken twice.

**Test.** `MoveTest.landingOfAnUrgentChangeEndsItsRound`.
