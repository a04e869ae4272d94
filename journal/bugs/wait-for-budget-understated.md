# The statistics understated the wait for slots

**Symptom.** With 793 of 800 slots busy, the wait for "no build" was 1% of latency, although twice the budget lowered p99 from 67 to 47 minutes.

**Cause.** A scarce budget rarely leaves a change without a build. It leaves it without the build whose assumptions hold, and that delays its dependents too. Those times counted as
"other builds", "failed builds" and "dependencies".

**Fix.** `WaitingTimes` counts three causes as costs of the budget: no build, only other builds, and the part of a dependency's delay that had those causes. It follows a chain of 128
dependencies; with 8, it missed a third of the saving between 800 and 1,600 slots. Holds, admission, a pause behind a dependency and a new order for an urgent change are now separate, because each was charged to the budget, a dependency or the push.
On a real cluster under `peak`, the budget's share is 44%, of which "no build" is 1%.

| Slots (`peak`, one hour, seed 1) | Mean latency | Attributed to the budget | Real saving at 1,600 slots | Fall of the attributed time |
| --- | --- | --- | --- | --- |
| 400 | 3,046 s | 1,652 s | 1,224 s | 1,030 s |
| 800 | 2,000 s | 757 s | 178 s | 135 s |
| 1,600 | 1,822 s | 622 s | | |

The table was measured with a chain of 32. `WaitingTimesTest` compares its last two columns, and `StatisticsReporterTest` has one case for each cause.

**Limit.** The attributed time is far more than any budget saves: about 550 s remain at 3,200 slots, where slots are idle, because the planner does not fund unlikely paths. The history does not record whether
slots were free. So the page says that more slots shorten this part but never remove it, and the [replay](../what-if.md) says by how much.

**Also found.** `mergeq simulate peak --hours 1 --seeds 1` has a p99 of 42 minutes with 6,400 slots, and of 73 with 10,000. The cause is unknown.
