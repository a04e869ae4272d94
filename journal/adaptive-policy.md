# The adaptive policy

## Problem

With fixed probabilities the queue diverges on `peak`: p99 1,153 minutes at the baseline. A defect on a busy target is found
only near the front of the queue, one after another. The budget buys 40 build minutes per change, of which 18.5 are the one
build that must happen, so the question is how to spend the other 21.

All figures are simulated minutes. Tuning used seeds 1 to 24 and the older ranges of the imported histories. Evaluation used
seeds from 101 and the newest commits.

## What was tried, in order

| Step | `peak` p50 / p99, seeds 1 to 8 | Notes |
| --- | --- | --- |
| One value for all builds: delay saved per slot time wasted, with a cost that is almost all tail | diverges | See below |
| A large constant cost of delay as well | 76 / 110 | Still diverges |
| A floor on the value of information, per dependent | 39.7 / 58.3 | The decisive step |
| Joint suspects, and all dependencies in the paths of a change that is known to be unsound | 39.6 / 55.2 | |
| 1,067 runs with randomly perturbed constants, fitted by regression | 37.8 / 53.2 | Most constants moved the objective by under 0.5% |
| Preempt for each waiting candidate, not only until the reserve is free | 37.6 / 52.7 | Found by the cluster's refund benchmark |

**The wrong guess.** An optimal-stopping argument says that a build should start when its probability times the cost rate of
delay exceeds the slot price times the probability that it is wasted. That alone diverged. A fresh change is far from the tail,
so it got no first build, while old changes got 20 paths each. After two hours, 479 of 923 pending changes had never been
built. The argument misses that an early result saves *slots* of the dependents, which are worth more than the delay.

**Scoped paths.** A change that is known to be unsound needs only the dependencies on its failed target to match, so at first
its paths were distinguished on those alone. The other dependencies still refute the build, and the one funded variant was
refuted three times in a row for a change with 457 dependencies. That change caused 109 of the 113 slowest landings of a run.

## What each technique is worth by itself

One technique is switched off at commit `70ad804`, which holds every variant. Geometric means of p99 over seeds 1 to 8. A
difference under about 1 minute is noise.

| Variant | `peak` | `sparse` | `opaque` | Kept |
| --- | --- | --- | --- | --- |
| Everything on | 53.2 | 33.6 | 54.9 | |
| No probes | 73.9 | 34.1 | 69.9 | yes |
| No hedges or second builds against false alarms | 66.6 | 42.1 | 69.9 | yes |
| A pass clears only its head, not its whole tree | 64.1 | 33.8 | 79.2 | yes |
| Fixed priors instead of learned ones | 60.9 | 35.5 | 67.6 | yes |
| No tail cost | 57.3 | 42.6 | 59.4 | yes |
| No use of slack: every change counts as unblocked | 56.5 | 33.5 | 58.3 | yes |
| No preemption | 56.4 | 34.1 | 58.4 | yes |
| Independent instead of joint suspects | 55.2 | 33.7 | 56.5 | yes |
| A failure scoped to its target does not stop further builds | 54.4 | 33.7 | 55.3 | yes |
| A failure says nothing about the head's unnamed targets | 54.4 | 33.6 | 54.9 | yes |
| Tail cost independent of the slot price | 54.1 | 33.8 | 55.5 | yes |
| No preference for short builds | 54.2 | 33.7 | 55.9 | no |
| No delay cost for dependents yet to arrive | 53.6 | 33.8 | 55.0 | no |
| No extra protection from preemption for a build that would fail its head | 53.4 | 33.6 | 54.9 | no |
| No isolating path, which omits every suspect to bisect a conflict | 53.1 | 33.6 | 55.2 | no |
| 64 rollouts of finish times through the graph, instead of the analytic forward pass | 53.2 | 33.7 | 56.4 | no |

Removing the first four "no" rows together gave 53.4, 33.7 and 55.0.

Two more were measured on fewer seeds, with earlier constants:

- Counting a running build's survival as evidence matters only where builds fail early: `high-failure` 34.4 / 48.2 without it and
  32.9 / 46.6 with it (4 seeds). Kept.
- Delaying a failure verdict until the builds that include the change have finished, to keep their evidence: `peak` 54.5 against
  54.8, `high-failure` 49.7 against 51.0 (6 seeds; commit `465aea3`). Dropped, because it delays the author's answer and the
  refunds for about 1%.

## Inference

Loopy belief propagation was rejected without being built. Two suspects that appear in the same three failures form short loops,
and the symmetric answer is unstable. Instead, failures that share a likely cause form a group, which a pruned depth-first
search solves exactly; a property test compares it with brute force. Only groups exchange messages.

## Where the remaining time goes

`peak`, seeds 1 to 3, with intermediate constants that gave about 38 / 54:

| Variation | p50 / p99 |
| --- | --- |
| No flakes | 35.9 / 51.6 |
| No pairwise conflicts | 35.3 / 47.6 |
| Budget 1,600 | 33.4 / 43.4 |
| Budget 4,000 | 32.0 / 42.8 |

The goal of p99 45 needs about twice the budget, and p50 30 was not reached with five times the budget. A change lands when the
last of its hundreds of ancestors does, and some ancestor nearly always needs a second build after a first result. The slowest
1% trace to two causes. One is a flake on such a second build, whose hedge started late because slots were dear. The other is a
conflict on a busy target that stayed hidden behind an earlier failure on the same target.

At 2,000 changes an hour the budget buys 24 build minutes per change. A backlog of 3,000 changes drained at about 1,450 an hour
for 32 build minutes per change, so that rate diverges. At 300 an hour, 40 variations of the constants all fell on one
frontier, about 1 minute of p99 for 6 build minutes, and that frontier passes through the target of 30 for 75.

## Evaluation

Commit `822b93d`, on workloads from the reference generator that the targets were set with, which is slightly harder than the
built-in one. Medians of seeds 101 to 110 (101 to 103 for `scale-10x`). An independent checker accepted every log.

| Profile | p99 | Range | Required | Goal | False rejections |
| --- | --- | --- | --- | --- | --- |
| `peak` | 50.1 (p50 37.6) | 47.8 to 56.9 | 58 (39) | 45 (30) | 0.006% |
| `sparse` | 33.0 | 31.8 to 36.5 | 35 | 30 | 0.011% |
| `fail-fast` | 42.3 | 40.6 to 51.6 | 50 | 42 | 0.004% |
| `high-failure` | 46.3 | 43.8 to 49.9 | 52 | 44 | 0.004% |
| `flaky` | 58.2 | 47.2 to 63.6 | 72 | 55 | 0.007% |
| `flaky-targets` | 63.1 | 53.1 to 78.6 | 72 | 55 | 0.087% |
| `many-targets` | 50.9 | 46.8 to 53.0 | 64 | 48 | 0.003% |
| `opaque` | 54.7 | 48.3 to 63.6 | 66 | 50 | 0.010% |
| `low-budget` | 78.7 | 66.3 to 87.5 | 85 | 65 | 0.008% |
| `scale-10x` | **62.3, missed** | 59.4 to 73.8 | 60 | 48 | 0.003% |
| 300 an hour | **30.4, missed**, for 74.2 build minutes | 28.6 to 34.8 | 30 for 75 | 26 | 0.006% |
| 1,500 an hour | 70.1 | 64.4 to 83.9 | 75 | 75 at 2,000 | 0.006% |

**300 an hour.** A first evaluation on the same seeds gave 29.9 for 75.1. One change followed: no latency counts as tail until
50 changes have landed, which saved one build minute on the tuning seeds. Since seeds 101 to 110 had then been seen, seeds 201
to 210 were run too: 28.9 for 74.0. The median of all twenty is 29.2. The policy sits on this target, and the seeds decide.

**`scale-10x`.** Seeds 1 to 4 give 56.2. Their slowest changes wait behind a change with 100 to 1,000 dependencies, whose
right path became likely only after a conflict among those dependencies was found late. With ten times the changes, nearly
every change has such an ancestor. Doubling the value of hedges (56.9), funding 30 times less likely paths (56.2) and less
trust in slack (55.4) made no clear difference.

## Later attempts on the tail

`peak` seeds 1 to 8 at commit `6edcea2`, whose p99 is 52.3. Two figures are two strengths of one idea. None was kept.

| Idea | p99 |
| --- | --- |
| Allow a higher risk of false rejection for a head that is already late | 52.4 |
| Value a build for what it reveals about conflicts among its dependencies | 54.2, 55.0 |
| Value a build for what it reveals about suspects | 54.0, 54.6 |
| Prefer the path that lands only trusted dependencies | 54.9, 52.9 |
| A second, steeper step in the tail cost | 52.7, 52.6 |
| Twice the value for hedges | 53.0 |
| Half as much weight again on suspicion | 53.1 |
| Protect nearly finished builds from preemption | 52.3 |

A regression on 264 runs, with 64 terms perturbed at random, found no effect beyond the noise.

On `scale-10x` seeds 1 to 8 (p99 54.0), a window of 10,000 latencies instead of 1,000 gave 54.0, and a reserve of 0.8% gave 53.9.

### Under scarcity

On `peak` seed 1, the 39.9 build minutes per change divide into the landing build (17.2), probes (6.1), wrong paths that were
preempted (4.4), finished (3.4) or refuted (2.8), changes that do not land (3.1), and right paths that decided nothing (2.8).
Of the slowest 2% of landings, 27% wait for a sound change whose right build flaked. That share is 64% at 1,500 an hour and 71% on
`low-budget`, which suggested more hedging when slots are dear, or an exact count of the descendants that a flake delays.

On seeds 1 to 8, either seemed to gain 4 to 7% on `low-budget`, and up to 4% on `overload`. It was noise. Seeds 31 to 46, at `bd26122`:

| Variant | `peak` | `low-budget` | `overload` | `bursts` | `drift` | `flaky-targets` |
| --- | --- | --- | --- | --- | --- | --- |
| Unchanged (kept) | 52.6 | 76.5 | 111.8 | 69.5 | 65.9 | 62.6 |
| Tail price exponent 0.35, and half as much delay value again for hedges | 52.9 | 75.5 | 110.6 | 70.1 | 66.7 | 63.4 |
| Exact sums over all descendants, scaled by 0.6 | 53.0 | 76.6 | 111.4 | 69.1 | 65.5 | 64.0 |

### Pooled probes

On imported histories, the slowest landings follow a burst on one target that holds several conflicts. Each hides the later ones,
and a probe tests none. A probe also yields only 0.3 bits, so group testing promised more: replace it by a path that includes a
random subset of the young, untested dependencies. Twelve older ranges of three histories gave:

| Variant | p50 / p99 |
| --- | --- |
| Unchanged, and with one constant moved by 0.1% | 37.2 / 59.2 and 37.0 / 58.6 |
| Heads with one target; pools with a total risk of 0.2 and of 0.45 | 37.6 / 58.4 and 37.3 / 57.9 |
| Heads with up to three targets, risk 0.2; up to five, risk 0.1 | 38.7 / 59.7 and 39.7 / 62.1 |

With every change on one target (100 an hour, budget 100, 16 seeds), where pooling should gain most, p99 rose from 66.5 to 90 or
more. The likely cause, not confirmed, is that a pool is a path, which any verdict can refute, while a probe always finishes. Dropped.

One run of that prototype (one target, 200 an hour, budget 400, seed 15) never left a planning round. Each step of a belief update
solved the failure groups again, which made the beliefs stale again. The policy shares that code, so groups are now solved at most
50 times without new evidence. `BeliefPropagationTest` reproduces it with random failures among 18 changes on one
target, each of which passed alone: without the limit, 1 of its 30 seeds does not complete.

## Evaluation with ten seeds

The targets are medians of ten seeds, and `scale-10x` had been evaluated on three. The policy's rules are unchanged, so the
differences below come from seeds and rounding. Commit `8d526e9`, the reference generator, seeds 101 to 110:

| Profile | p99 | Range | Required |
| --- | --- | --- | --- |
| `peak` | 50.7 (p50 37.6) | 47.9 to 57.0 | 58 (39) |
| `scale-10x` | 57.0 | 51.9 to 73.7 | 60 |
| 300 an hour | 29.9, for 74.5 build minutes | 28.8 to 34.7 | 30 for 75 |

## On a cluster

The simulator gives p50 35.7 and p99 47.8 for `peak` seed 101. At commit `9023bf6` and a load average near 90, a replay at speedup 120
gave 35.9 and 48.0, and 36.4 and 48.1 with the leader killed. At `1a8ccf1` and a load average near 25, both were within 0.1 of the simulator.

## Details that the manual omits (release 0.4)

A build can fail for five hidden reasons: a change's own defect on a target, a defect that shows in only some builds, a conflict
between two changes, a change that needs one particular dependency, or a flake. The planner keeps a probability for each.

- A passed build rules out the defects and conflicts that it exercised, and the prerequisites that it omitted. It does so for every
  change in its tree, even if its path is refuted later. It halves the odds of an intermittent defect.
- The failed builds that name one target form a group. The planner sums over every combination of causes that explains the group,
  including that the target has just become flaky. The sum is exact for small groups. For large ones it keeps the likeliest 48 or more
  partial explanations. Failures that name no target are grouped by their likely cause.
- If a build's errors point to a change, that change's odds rise by as much as such hints have been right so far. Hints decide which
  builds run and which changes are held. The probabilities that decide a verdict are computed without them.
- The time at which a build fails counts as evidence, but only if flakes and real failures have differed in it so far.

Priors are learned from final changes, and follow drift. A failure that was attributed to
an outage, a worker or the mainline counts neither for beliefs nor for priors.

| Prior | Learned from |
| --- | --- |
| Defect and flake probability | Lines changed, target count, author and targets. Rates per author and per target count only as far as they have predicted well |
| Rates of conflicts, intermittent defects, prerequisites and cancellations | Recent outcomes, and the beliefs at their verdicts |
| Build duration | Passed builds by target count, and how well one build of a change predicts its next |

A restarted coordinator relearns the priors from up to 5,000 recent final changes, and the evidence from the builds of the
pending ones. The rates of conflicts and intermittent defects start again from their defaults.

## Exact rules and limits in release 0.6

### Outcome model

A build can fail for five reasons: a defect in a change, a defect that shows in only some builds (*intermittent*), a conflict
between two changes, a missing change that another one needs, or a flake. The planner keeps a probability for each, and updates it with every result.

- A passed build is evidence for every change in its tree, even if its path is refuted later.
- Failed builds that name the same target are explained together. The planner weighs every combination of causes, or the likeliest ones if there are many.
- A hint counts as much as hints have been right so far. It influences which builds run, but never a verdict.
- A failure that was attributed to an outage, a worker or the mainline does not count.

A new change's probabilities follow from its size, author and targets, and from recent outcomes. A restarted coordinator learns them again from the latest 5,000 final changes.

### Candidates

Each change produces its candidate builds on demand, and one heap merges them.

- **Paths** come in descending probability.
- **Hedges** repeat a running path where flakes are likely and delay is costly.
- **Probes** test a change whose paths are all unlikely, together with a random share of its dependencies. On a
  busy target, the probes of many changes locate several conflicts in one round, where paths would find one after another.

### Allocation

A candidate's value is the delay that it is expected to save, divided by the slot time that it is expected to waste.

- A build saves delay if it decides its change, or if it tells dependents early that a change will not land.
- An early result counts more while a late descendant has no build of a likely path.
- Delay counts for the change and for all that wait behind it. It counts far more for changes that are already late or are urgent.
- A build must reach a minimum value, which rises as the last slots fill. Slots can therefore stay idle.
- A running build is stopped when a candidate several times as valuable needs its slot. The planner learns how long builds take to stop. The longer that is, the fewer it stops, and none on a CI that cannot cancel.
- When slots are scarce, the front of the queue comes first, so a backlog drains. The first change outranks everything, so none starves.

### Changing the policy

The tuned constants are in `PlannerParameters`, and those for overload in `GroupingParameters`. Two nearly equal policies differ by about 7% on one `peak` workload and by 20%
on a `mixed` one, so compare variants on at least 200 paired seeds. The first command prints each variant's change with a 95% confidence
interval. The second searches for better values, which takes about 50 hours of CPU time.

```sh
benchmarks/run planner-compare --profiles mixed,peak --seed-count 200 default flakeWeight=4 hedge.duration=0
benchmarks/run planner-tune --steps 10000 --first-seed 1000
```
