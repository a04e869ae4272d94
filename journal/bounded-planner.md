# A planner of bounded cost

## Problem

The first adaptive policy kept a cause for every pair of conflicting changes, and solved its failure groups again after every
result. A burst of 1,000 changes on one target took 418 s to simulate, and `hot-overload` never finished. Its p99 was 51 minutes
on `peak`, but 76 to 112 on profiles with bursts, flaky periods or very wide changes.

Figures are mean p99 in simulated minutes, on seeds 1 to 12 or fewer. A percentage with a standard error is the paired change in
the mean latency from p96 to p99.8. Rows were measured at different stages, so compare only within a row.
[Past measurements](past-measurements.md) has the evaluation on seeds 101 to 110.

## Design

- **Inference per target.** A change has one entry per target, with the partners that no pass has combined it with. Causes are
  listed only while a group is solved, and merged by the failures that they explain.
- **Gibbs sampling** replaces the depth-first search, so a solve is linear in the causes. Its 64 samples are also the joint
  outcomes that path enumeration needs.
- **Work credit.** Each result pays for 20,000 steps of inference. Large groups wait for credit.
- **A window** of 3 changes per slot, and 0.6 per slot on one target. Inside it, dependencies are bit sets, so there is one bit
  per pair, but the window does not grow with one target's queue. Prefix sums per target would need no bits, but do not extend to
  heads on two busy targets. Lowering the depth from 1 to 0.6 changes per slot, together with fewer sweeps of heads with many
  dependencies, cut the work per build of a 3,000-change burst from 17,700 steps to 6,200, and raised its p99 from 371 to 448.

## What each change gains alone

| Change | Profile | Without | With |
| --- | --- | --- | --- |
| Pooled probes, at budget 2,400 | `hot-burst` | 70.1 | 56.5 |
| Pooled probes | `layered` | 61.7 | 51.8 |
| Pooled first probes, and their value for other changes | `peak` | 55.6 | 56.9 |
| Pooled probes where failures name no target (now off) | `wide-opaque` | 66.8 | 88.8 |
| A flake rate per target, inferred from current failures | `flaky-hour` | 71.3 | 59.5 |
| Four hedges instead of one | `flaky-hour` | 83.9 | 59.5 |
| The time of a failure as evidence (before the fix to intermittent defects below) | `flaky-hour` | over 130 | 98.5 |
| Postponing a rejection while builds that include the change still inform | `peak` | 55.7 | 52.3 |
| Several sampler chains instead of one | `peak` | 65.8 | 52.8 |

## Tried and dropped

| Idea | Effect |
| --- | --- |
| Hedging only heads that are late or nearly so | +6% (4) on `flaky-hour`. The valuation already staggers hedges, since their value rises with the head's age |
| In a backlog, funding no path below a probability of 0.4 | +29% (7) on `flaky-hour`. Unlikely paths are what finds conflicts. This is a crude form of waiting until the probability of refutation stops falling |
| Failing a known defect from a probe with only the dependencies on its target | -0.7% (1.0) |
| Letting a head's cost rates fall only gradually, against repeated preemption | -0.2% (1.3) |
| Three times the weight on settling suspects | -0.7% (1.1) |
| More than twice the weight on hedges | +2.2% (1.9) |
| Delay curves over all dependencies instead of the nearest 24 | +1.0% (3.0) |
| Twice as many sweeps | +1.4% (2.1) |
| Policy search over all weights of the value function, 289 and 186 steps | No gain that stood out from the noise. One run varies by about 6%, and most weights are worth under 1%, so a search needs thousands of steps. No value function of another form was fitted |

## Mistakes

Each of these made runs diverge or added 5% or more, and none showed in the calibration table. They were found by printing the
builds of the changes that blocked the slowest landings, and by running the old model beside the new one.

- **One chain stays in a wrong mode.** An intermittent defect of an old change explains every failure behind it, and no Gibbs step
  replaces it by two conflicts.
- **Counting at most eight passes against an intermittent defect.** In a flaky hour, the failures kept counting while the passes did
  not, so the oldest sound change was blamed with certainty. `flaky-hour` fell from over 150 to 60 with the fix.
- **Forgetting a change that left the queue.** Its failures remained, and were blamed on others.
- **Learning the prerequisite rate from pooled probes**, whose failures are usually a dependency's.
- **Rebuilding the model after a move.** That lost the landed partners of conflicts. One urgent change raised p99 to 79.
- **Postponing rejections by a fixed 37 minutes.** At 300 changes an hour that was the whole tail: 35 instead of 28.
- **Pooling without named targets.** This was first seen on the evaluation seeds. The fix was chosen on seeds 5 to 8, and the two
  opaque profiles were then evaluated again.

## What remains

`peak` did not improve. Most of its slowest landings wait for a long build that could start only after a conflict was located, 30
minutes or more after submission. Checks of the mainline now also take 1% of the budget. With scarce slots the new policy is
worse than the old one: 78 against 82 to 88 on `low-budget`, also with the old weights. The cause was not found.

## Exact rules and limits in release 0.6

### Bounded cost

The planner's cost grows with the budget, not with the length of the queue.

- It models only the front of the queue: three changes per slot, and more while slots are idle. On one target, it models between 64 and 2,000 changes,
  depending on the budget. Later changes on that target wait without a build.
- Each round does a bounded amount of work, and then funds builds from the values that it has.
