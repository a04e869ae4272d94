# Exact posteriors, and a prerequisite per pair

## Problem

On `mixed`, latency was limited by the time from a failure until its cause was known. Two faults of the model added to that time.

- The Gibbs sampler's marginals erred by up to 0.46, also near the 98.3% at which a change fails.
- A prerequisite was one cause per change and target, and any passed probe ruled it out. A probe that happened to include the
  prerequisite therefore left only an intermittent defect to explain the later failures of a sound change.

## Design

A group's causes are decided one suspect at a time, in queue order. The state is the set of explained failures that a later suspect
could still explain, so a failure leaves the state after its own head. A forward and a backward pass give the marginals, and the 64
joint samples are drawn from the same lattice. Chains of builds on one target have nested masks, which keeps the states few.

Pruning needs to compare states that explain different failures. Each failure gets a cost from the dual of weighted set cover, and a
state is ranked by its weight and the costs of what it leaves unexplained.

A suspicion now counts only the probability in excess of the prior. Before, a change whose failures another change explained carried
its prior risk twice.

## Measurements

Both changes together lowered p99 by 15.7% (standard error 3.9) on 24 seeds of `mixed`, and by 1.2% (1.2) on 8 of `peak`, at the same
CPU time. They were not measured apart. An earlier prototype gained 7% from the prerequisites and 6% from eight times the sampling.

Accuracy was measured on every tenth group with more than three failures in runs of `mixed`, about 4,400 groups, against 1,500 states.
The columns count the groups in which some change's risk erred by more than that much.

| Pruning | 0.01 | 0.05 | 0.3 | Work per group |
| --- | --- | --- | --- | --- |
| 16 states, costs from all causes | 381 | 211 | 69 | 1,500 |
| 48 states, costs from all causes | 196 | 110 | 42 | 3,300 |
| 200 states, costs from all causes | 93 | 54 | 22 | 6,600 |
| 24 states, costs from the remaining causes | 200 | 59 | 5 | 2,900 |
| 48 states, costs from the remaining causes (kept, with more states for groups with few causes) | 111 | 33 | 7 | 3,000 |
| 100 states, costs from the remaining causes | 56 | 13 | 2 | 6,900 |

So large groups are not exact: about 1 in 130 of these errs by over 0.05. `GroupSolverTest` compares groups of 7 suspects with brute force.

## What failed

- **Fixed costs.** A state that had postponed an explanation kept its optimistic rank after the cheap cause had passed. More states
  helped less than recomputing the costs from the remaining causes.
- **A fixed threshold for negligible states.** With 64 random failures the dual is far from tight, and the true mode was dropped: the
  error was 0.998. Halving the threshold per failure fixed that, but inference then took 29% of a simulation. The threshold now falls
  only as far as the group's size can afford.
- **Thinning the joint samples to the excess probability.** It left samples in which nobody caused a certain failure, so a path that
  was known to fail got funded.
- **Learning how conflicts depend on the time between two submissions,** in five bins by expectation maximization: -0.5% (1.3) on 152
  seeds of `mixed`, and +0.2% (0.4) on 80 of `peak`. The commit "Learn how conflicts depend on the time between submissions" has it.

## Two errors of attribution

Without holds, 5 of 40 seeds of `intermittent` had a p99 of over 110 minutes. In a trace of one, the model was certain of an intermittent defect in one
sound change after another. One of them was in 42 passed builds, while the defective change was in about 20 and explained nearly the same failures.

**The costs of the failures left out intermittent defects.** A state that had explained nothing yet was therefore charged a flake for each failure, and was pruned
beside a state in which an early change had an intermittent defect. The later, true cause then had nothing left to explain. The table counts the groups that erred by over 0.3,
against 1,500 states with the exact dual, on four seeds each.

| Costs | `intermittent`, 1,683 groups | `mixed`, 1,261 | `peak`, 982 |
| --- | --- | --- | --- |
| Without intermittent defects | 35 | 4 | 0 |
| One constraint per intermittent defect, with log 2 for each of its failures (kept) | 0 | 0 | 0 |
| The exact dual, which also constrains each subset of those failures | 0 | 0 | 0 |

**A change that landed stopped explaining failures.** Those that its intermittent defect, or its conflict with a failed change, had caused then moved to its dependents.
It now remains a cause for the builds that were funded before it landed.

| `intermittent`, 40 seeds from 8,001 | p99 without holds | False rejections | p99 with holds from ages 6 and 3 | False rejections |
| --- | --- | --- | --- | --- |
| Before | 72.3 | 0.084% | 66.3 | 0.069% |
| The costs | 60.0 | 0.083% | 58.0 | 0.077% |
| Landed causes | 68.9 | 0.036% | 65.7 | 0.037% |
| Both (kept) | 61.2 | 0.041% | 60.2 | 0.044% |

The second fix halves the false rejections, but 29 instead of 27 intermittent defects land per run. Both errors had survived the fit, which had lowered the
age of holds instead. The first guess was that those ages were the whole problem.

## Hints

A hint multiplies the odds of its change's causes by the learned ratio of the hints' precision to the base rate. A group with hints is
solved twice. Verdicts and required passes read the solution without hints. Dividing the odds by the largest possible factor would have
been cheaper, but a hint at one change can also raise another's risk, by changing which failures remain to be explained.

With hints on half of the defects, a tenth of them wrong, p99 of `mixed` changed by -4.3% (1.5) before the last fit and by -0.5% (1.5) after
it, on the same 100 seeds. Wrong hints on every defect cost nothing measurable. The fit never ran with hints.

## Intermittent defects on an idle queue

A defect that fails half of the builds landed in 22 of 24 new clusters: a failure looked like a flake, and the retry passed. With one
required pass, half of them land at the first build, so no treatment of failures alone can reach a half.

| Rule | Lands, in theory | Cost |
| --- | --- | --- |
| Two of three concurrent builds | 50% | |
| Two of two | 25%, plus those that recover from a failure | Every flake costs a second round |
| Three of four | 31%, plus those that recover | Up to four builds per change |

The last is used from 16 slots, and the second below. With the prior of a busy queue, changes that had failed several times still
collected eight passes. With a prior of 0.5%, 39%, 36% and 34% of 150 land at budgets 800, 8 and 2, and no sound change fails.
