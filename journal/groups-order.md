# Who wins a semantic conflict in a backlog

## Problem

With groups, the later of two changes that fail only together usually won, also in the backlog after a fault. `BacklogConflictTest` has three targets,
8 slots and one conflict in ten changes. The later change won 44 of 80 conflicts in a burst, and 47 of 240 around an outage. Two of its scenarios stalled.

| Cause | Fix |
| --- | --- |
| A held change lost its order at its first failed probe, and the conflict itself fails that probe | It keeps its order until it has an own failure and a blame of 0.9 |
| The probes of a suspect included its later partner, so they never cleared it | The probe of an ordered change includes no later held change |
| A suspect in the queue was held at a blame of 0.4 | An ordered one stays until it has an own failure |
| At the start of an overload, and after a fault's holds, a change without a build was held while later ones with builds stayed | It stays if a later change behind it does |
| At the end of an overload, new changes entered the queue ahead of held ones | They are held until those are admitted, but not verified |
| A hold reports its changes last first, so a backlog that exceeded the model was verified from its end | The waiting changes are sorted by acceptance |
| A change was ordered only below a load of 0.36, although the overload after a fault at 0.46 is the fault's | It is ordered unless it was accepted under a sustained high load, and always if a fault has displaced it |

On a broken target, the held changes must not block the fix. A passed change may overtake them once a build that was funded after its own has failed on that target.

## What counts as an own failure

| A failed build in which | The later change wins |
| --- | --- |
| No later change affects the failed target | 6 of 700. Two earlier changes in the tree conflicted, and the prior put the blame on the member |
| Besides the member's stack, at most one change affects it, which is verified and lands first (chosen) | 0 of 1,400 |

The second rule takes 16 to 24% longer to drain those bursts, because each defect needs a probe of its own before its neighbors can land.

At first, every waiting change became ordered once the arrivals slowed down. The last changes of an overload then waited for each other's verdicts,
and the mean latency of the slowest 2% on `peak` with 400 slots rose from 109 to 128 minutes.

One such build can be a flake, so an own failure now takes two. The table has 25 seeds each of the scenarios `BURST` and `OUTAGE`, which are 400 conflicts, and the mean simulated minutes until the last verdict.

| Builds that flake | Own failures | The later change wins | `BURST` | `OUTAGE` |
| --- | --- | --- | --- | --- |
| 0 | One | 1 | 192 | 1,311 |
| | Two (chosen) | 0 | 194 | 1,302 |
| 2% | One | 2 | 212 | 1,334 |
| | Two | 0 | 216 | 1,329 |
| 10% | One | 19 | 293 | 1,509 |
| | Two | 4 | 289 | 1,564 |
| | Two, and a pass resets the count | 2 | 292 | 1,579 |

The last row is within the noise of the one above, and lets an intermittent defect block its neighbors again after each pass.

## What the order costs

Those figures are of ordered changes that were verified outside the queue. Each suspect then blocked its later neighbors for three rounds, and those blocked theirs.
Figures are p99 in simulated minutes, of seed 1 for the profiles.

| Ordered changes | `backlog` (800 slots) | `overload` (800 slots) | 40 at once (8 slots) | 240 at once (8 slots) |
| --- | --- | --- | --- | --- |
| Are verified outside the queue | 361 | About 265 | 232 | 2,227 for 300 |
| Enter the queue unverified | Not finished; a mean of 127 among those that had landed | Over 165 | 185 | 1,248 |
| Keep no order | 113 to 136 | 117 to 135 | 150 | 2,527 |
| Form no groups | 133 | 93 | 143 | 1,032 |

So a farm with 64 slots or more no longer forms groups for a backlog, and the policy for plentiful slots keeps the order there. The limit is a guess between 8 and 800.
A smaller farm admits ordered changes unverified. It keeps groups for a burst because they save builds when conflicts are rare; in these bursts, where one change in ten has a conflict, they cost 20 to 30%.

## Limits

- Flakes in two such probes, after failures that a conflict has caused, let the later change win. So does a sustained overload, for the cost above. `BacklogConflictTest.earlierChangeWinsAfterTwoFlakesOrUnderOverload` is expected to fail.
- A change that waits outside the model because one of its targets has 1,000 modelled changes can be overtaken on its other targets.
- A restarted planner keeps no order [if the recent arrivals are sustained](bugs/groups-order-lost-after-restart.md). Keeping it stalled a queue whose planner restarts every two build durations:
  the results of finished probes are not replicated, and showing that a change may be overtaken takes up to four rounds. A backlog still needs that long between restarts.
- `GitFaultsIT` keeps groups off. Its submissions overload the queue, and such changes may be overtaken.
