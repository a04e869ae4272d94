# Estimating land times

## Problem

A change's latency depends on its dependencies more than on its own build. On `peak`, even the run's true median latency,
used as a constant guess, is wrong by about 100% at the 90th percentile. The estimate must also work on followers, which
run no planning rounds, and must not hold the state thread.

## Design

The state thread copies at most 400 changes. The request thread runs 200 trials on the copy, each of which samples outcomes
from the planner's probabilities and durations from recent changes. Sampling captures that dependencies share ancestors
and that one unexpected outcome restarts a build. No analytic or regression estimator was built.

## Options measured

Median error at submission and after 20 minutes, on seeds 1 and 2:

| Variant | `peak` | `overload` |
| --- | --- | --- |
| Constant: the run's median latency | 15.7%, 13.4% | 30.0%, 26.6% |
| Trials that also sample recent funding delays and failure confirmation delays | 14.2%, 10.5% | 23.9%, 15.5% |
| Without the funding delay | 14.1%, 10.8% | 23.0%, 15.7% |
| Without the confirmation delay | 12.2%, 5.4% | 18.7%, 9.6% |
| The median of each delay instead of a sample | 11.9%, 6.9% | 20.6%, 12.6% |
| Without both (chosen) | 12.1%, 5.4% | 19.9%, 10.5% |

The last row ran on a later revision, where the constant's errors at submission were 15.0% and 31.8%, so its small
differences from the other rows mean little. The documented figures use other seeds.

The wrong guess was that more learned distributions would help: the first version overestimated by 11% on `peak`. The
likely cause is that an observed confirmation delay includes waiting for dependencies, which the trials count again. The
chosen variant is the simplest of the three that are about equal.

## What remains

At `21fe771`, the estimate at submission is too late by 9% on `peak` and by 15% on `flaky`, where the constant has the lower median error
for the first 20 minutes. Trials do not model the hedges and alternative paths that the planner will fund, which is the
untested explanation. On `overload` it is 15% too early; the backlog term assumes one build per waiting change.
At `c8dd692` these were 7%, 16% and 12%, and the median errors at submission were 12.1%, 17.6% and 23.3%.

## The time of a failure

A dependency with a failed build was resolved at once, which showed as "Lands in about 0s" for a whole confirming build.
`EstimateBenchmark --profiles peak --seeds 101,102` gives these median and p90 errors:

| The verdict comes | After 20 minutes | After 30 minutes |
| --- | --- | --- |
| At once (before) | 5.8%, 20.7% | 0.0%, 10.6% |
| One sampled build after the latest failure | 8.9%, 23.8% | 8.9%, 27.1% |
| When its oldest running build, or a new one, has run as long as the failed one | 7.4%, 23.0% | 4.3%, 26.2% |
| The same, and the builds of its dependents count too | 6.2%, 21.6% | 1.0%, 18.1% |
| The same, but at once if it has no running build of its own (chosen) | 5.9%, 21.3% | 0.0%, 11.4% |

The wrong guess was that each failure costs another build. In a busy queue, a dependent's build usually confirms it almost at once.
The chosen model is no more accurate than the old one on `peak`, and equal on `flaky`. It gives a time where the confirmation is a real wait, as in an idle queue.
A mainline check has no model, so a verdict that waits only for one has no estimate.

## Details that the manual omits (release 0.4)

The estimated time assumes that the change lands. It is the median of up to 200 simulated outcomes, and its range runs from the 10th
to the 90th percentile. The range ends in "or more" if there are too many dependencies to simulate: over 400, or over 200 direct ones.
There is no estimate before a first change has passed and finished, or while the change waits for an operator.

## Exact rules and limits in release 0.6

### Explanations

For a failed change, it names the build and the target, or the files of a merge conflict. If the change fails only
together with another one, it names the probable change or up to five candidates. Both are estimates.

The estimated time assumes that the change lands, and its range runs from the 10th to the 90th percentile. A change with hundreds of dependencies
gets only a lower bound. There is no estimate until a first change has passed and finished, or while the change waits for an operator.
