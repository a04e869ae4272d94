# Under steady overload, defective changes were held again and again

Found by a model, as tester. On real processes with 12% defects, no build failure became a verdict for 150 s while 480 changes landed. There were 377 holds as `prerequisite_held`, up to four for one change.

**Cause.** A released suspect, or a released `prerequisite_held` change, soon blocked others and was held as a suspect, up to three times. Each time, all the failing changes that awaited it were held again, and went to the end of the queue.

**Fix.** `HoldRule` holds no change that has been `prerequisite_held`, or that such a change awaits. A list of over 32 awaited changes is now truncated instead of emptied, so that the rule sees it.

These are single simulations of `peak` with 12 targets, 12% defects, 4% flakes, 10% conflicts and a budget of 40. The first has 60 changes an hour. The second has 70 and a breakage, and its queue keeps growing.

| Variant | Holds as `prerequisite_held` | Most for one change | Median minutes to fail | To land |
| --- | --- | --- | --- | --- |
| Before | 211 and 1,143 | 3 and 4 | 470 and 3,416 | 119 and 579 |
| The fix | 83 and 572 | 2 and 2 | 302 and 2,049 | 119 and 511 |
| Instead, a hold also takes the changes that await the held one | 360 | 7 | 423 | 119 |
| Both | 85 and 3,446 | 2 and 22 | 304 and 1,756 | 119 and 498 |

Both together gain little, raised p99 of the first from 270 to 304 minutes, and need another rule in the state machine.

**What remains.** A failing change still waits for each earlier change that may land, because a shorter wait can fail a valid one. That takes one or two more passes through the queue.

**Test.** `AdaptivePlannerTest.doesNotHoldASuspectAgainThatAFailedChangeAwaits`.
