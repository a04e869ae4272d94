# Holding suspects

## Problem

A change that was almost certainly unsound kept hundreds of passed changes waiting until a build proved it. A prototype that simply
failed such a change gained 13% on `mixed`, and moving it to the tail gained nothing.

## Design

`HoldSuspect` takes the change out of the graph. The state machine releases it to the tail once its former dependencies are final, so
no policy can leave a change held. The hold invalidates its builds, which keeps P2 and the evidence for a failure as they were. The
planner carries the probability, the failing target and the possible partners across the hold.

## Measurements

Each figure is the change in p99 against no holds, on 200 seeds of `mixed` and 100 of `peak`, with exact inference and before the
policy was refitted. Ages are in mean build durations. Standard errors are in parentheses.

| Rule | `mixed` | `peak` | Holds per run of `peak` | Its p95 time to fail (49 without) |
| --- | --- | --- | --- | --- |
| Risk over 85%, blocks a passed change older than 1.8; no probe after the release | +0.1% (1.1) | +29% (1.5) | 72 | 129 |
| The same with that probe | -1.7% (1.2) | -0.8% (0.7) | 42 | 75 |
| Older than 2.4 | -2.5% (0.8) | -0.6% (0.5) | 10 | 50 |
| Older than 2.4, risk over 50% | -3.2% (0.9) | -1.2% (0.6) | 11 | 51 |
| Older than 2.4, and also any undecided suspect over 50% at age 2.6 | -1.8% (1.0) | -0.1% (0.6) | 13 | 52 |

The first row also held undecided suspects. Holding every suspect over 90% at age 2, blocking or not, made 300 holds per run of `mixed`
and tripled the time to fail.

Holding a probable intermittent defect at age 1.5 gained 8.6% (2.4) on 100 seeds of `intermittent`, and 1.1% (1.0) on `mixed`. At a
threshold of 50% it also held six sound changes per run, and the maximum latency rose from 83 to 136 minutes. The threshold is now higher.

After the fourth stage of the fit, all holds together gained 2.4% (1.1) on 200 seeds of `mixed`, and raised its maximum from 64 to 72.

The gain is far below the prototype's. Exact inference had removed much of the waiting, and the prototype omitted the builds and the
time that a held change still needs. A sound change that is held lands about an hour later, so holds trade the maximum for p99. The
fit, whose loss includes the maximum and the time to fail, moved the age for blocking suspects up to 3.7, and finally switched
those holds off. The threshold was set back to 85% by hand, because one stuck suspect must not block a real queue without limit.

## Mistakes

- **No second failure after the release.** The dependents' builds omit a known defect, so nothing confirmed its one matching failure,
  and the planner took that path for decided. Every held change was held again, and finally blocked the queue for a whole build. A probe
  of the change alone now starts at the release.
- **Failing a change whose prerequisite was held.** The first fix relied on the planner's memory, and missed a new leader and a held
  stack child. The second read the queue, but the planner skipped it for a deferred failure and after six holds. The state machine now
  applies one rule to moves and holds.
- **A deadlock in that rule,** found by a second reader. A fix of a broken mainline that needed a suspect also waited for the changes that
  were held for the breakage. One such change on all targets also kept every defective change from failing. Only the holds that suspects
  cause count now, so a change can fail while an undeclared prerequisite is held for a broken mainline.
- **Two deadlocks between held stacks,** found by a second reader. A suspect now waits for the whole stacks of earlier suspects.

## Not built

- Keeping a suspect's failures valid across the hold. It would save one probe, but a restored replica would have to rebuild their trees.
- Failing a released suspect ahead of its new dependencies, by a move in the same transition. It would never block anyone, and might
  allow earlier holds.

## Details that the manual omits (release 0.4)

Proof that a change is unsound can take several more builds. When a change that has passed and is late waits only for suspects, the
planner holds each one that is probably unsound, with the `hold_reason` `suspected`. The passed change then lands.
A change that probably has an intermittent defect is held sooner, because it fails its dependents' builds.

A held suspect blocks only the changes stacked on it. Once its former dependencies are final, it returns to the end of the queue and
is built again. It then fails on the usual evidence, or lands.
The state machine does not fail a change while such a hold keeps an earlier change on the failed target out of its builds. It holds that
change too, as `prerequisite_held`, and releases it behind the earlier one.
An urgent change is never held, and a suspect is held for blocking at most three times.

## What the hold of a failing change costs

A change that is held as `prerequisite_held` may itself be a prerequisite, so later failing changes wait for it too. On an overloaded queue
that chain sustains itself. The rule raised p99 by 0.8% on `mixed`, 0.6% on `low-budget` and 3.4% on `intermittent`, and the p95 time to fail
on `root-edits` to 171 minutes. These variants ran on seeds from 8,001. Each cell has the change in p99, and the p95 time to fail in minutes.

| Variant | `bot-waves`, 30 seeds | `root-edits`, 18 | `intermittent`, 80 | `mixed`, 120 |
| --- | --- | --- | --- | --- |
| Ages 3.69 and 2.06 | 102 | 155 | 173 | 69 |
| Hold blocking suspects from age 6 instead of 3.7 | +1.0% (0.4), 67 | +0.3% (0.9), 84 | | +1.0% (0.6), 67 |
| Hold them from 1.5 times the median latency | +2.3% (1.1), 97 | +0.3% (0.9), 84 | | |
| Wait only for suspects, which can fail a change whose prerequisite then lands | 0.0% (0.3), 86 | | +0.4% (1.6), 134 | |
| End a chain once the suspects that started it have failed | 0.0% (0.3), 81 | | +0.7% (1.3), 148 | |

None lowers p99, so none was kept. The last one is sound and shortens failures by 15 to 20%, but needs each change's suspects in the replicated state.

On those seeds of `intermittent`, no hold of probable intermittent defects gave +5.7% (3.1), and holds from age 1.3 gave -1.3% (2.0). Holds from age 3
gave -0.3% (2.3) and halved the time to fail. That looks better than the fitted 2.06, and tied on 108 seeds of `mixed` (+0.4%, 0.8).

## Later holds

The ages are now 6 for a blocking suspect and 3 for an intermittent defect. Early holds of intermittent defects had been compensating for
[an error in the posterior](exact-inference.md#two-errors-of-attribution). These variants ran before its fix, on seeds from 8,001, with cells as above.

| Variant | `intermittent`, 40 seeds | `bot-waves`, 20 | `root-edits`, 20 |
| --- | --- | --- | --- |
| Ages 3.69 and 2.06 | 168 | 95 | 187 |
| Ages 4.8 and 3 | | +0.8% (0.5), 67 | -2.4% (2.1), 102 |
| Ages 6 and 3 (kept) | +2.2% (3.4), 82 | +0.8% (0.5), 67 | -2.1% (2.0), 85 |
| Ages 6 and 4 | +2.8% (3.7), 60 | | |
| No holds | +11.5% (5.3), 61 | +0.8% (0.5), 67 | -2.1% (2.0), 85 |
| No blocking hold before 1.2 times the start of the latencies' tail | | 0.0% (0.0), 94 | -2.2% (1.7), 141 |
| None if a result is due within half a build | | +0.5% (0.2), 101 | +0.4% (0.3), 188 |
| None if 1.5 or more dependents are expected to fail | +11.8% (4.2), 70 | +0.5% (0.3), 67 | -2.1% (2.0), 85 |
| An intermittent defect is held only if it blocks a passed change | +7.8% (3.7), 140 | | |

Each hold of a suspect caused four to seven holds of failing changes, which is why only rarer holds shortened the time to fail. Further holds from age 2.4,
where few dependents are expected to fail, seemed to be free. They changed p99 by +0.6% (0.4) and the maximum by +3.5% (0.8) in
[392 pairs of runs](policy-fit.md#constants-outside-the-fit).

With all of these changes, the p95 time to fail on the evaluation seeds fell from 171 to 85 minutes on `root-edits`, from 116 to 66 on `bot-waves` and from 176 to 62 on
`intermittent`, whose maximum latency fell from 145 to 72. The chain of holds is still possible in a queue whose latency exceeds six builds.

## A hold can reverse a conflict

`fault-tests/run git` failed once in one run, on 1 of its planted conflicts. Worker faults had lost every build of the earlier change for 46 s. The later change failed twice with it and passed
without it, so the planner took the earlier one for defective and held it. The later one landed, and the earlier one then failed on the real conflict. No promise was broken.

The test is unchanged. A suspect now [needs a failed build of its own](bugs/verdict-k1-hold-reverses-conflict.md).
