# Low priority

## Problem

A burst of 3,000 changes from a bot, in the largest of 100 queues, raised the p99 of normal changes from 34 to 149 minutes, and that of small queues to 126. Lower values for their builds would not help,
because each later change depends on them. The requirements were 48 for normal changes, 42 for small queues, and 270 for the maximum. Experiments are on 4 tuning seeds.

## The hold

The planner holds a change, and the state machine does not do so at submission. That needs no stored flag: any change of low priority that is in the graph, has no build and was not released by the planner is held. The same rule covers
a new leader, the confirmation after a restore, and the end of any other hold. On an idle cluster a change is never held.

A normal or urgent change promotes its stack ancestors and containers, or its priority would be inverted.

## Admission

Hedges fill every idle slot, so "what the others leave" cannot mean unused slots. It means slots whose price is low: 1% are free, and no valuable candidate waits.

| Variant | Normal | Small | Maximum |
| --- | --- | --- | --- |
| Chosen | 46 | 37 | 340 |
| Admit from 0.2% free, and beside more valuable candidates | 50 | 38 | 315 |
| Keep some admitted changes waiting for a slot | 53 | 38 | 310 |
| That, with at most 24 changes per target | 53 | 38 | 409 |
| At most 320 admitted changes | 45 | 39 | 392 |
| Up to 2,400 admitted changes | no effect | | |
| Hedges and unlikely paths of low changes at 30% of their value | no effect | | |
| Verifying the low changes in probes and landing them in groups, while normal ones enter directly (`low-priority-groups.patch`) | 74 to 95 | 37 | 395 to 505 |

The maximum misses its requirement. To finish in time, the largest queue would need to land 1,000 changes an hour on 400 slots, with a tenth of them on one target. That is denser than `peak` on half its budget, and its normal changes would wait in the same graph.
So most of the burst lands after the normal changes have stopped arriving.

Groups were expected to help, and did not. At the price that the queue's normal load implies, probes had one member. With a higher price they had four to five, but up to 790 changes then waited in the graph for an hour
with few builds running, and normal changes waited behind them. The cause of those waits was not found. The same burst at normal priority, where every change is verified, has a maximum of 260.

The limit of 128 changes per target is no tuned value. It bounds what a normal change depends on when a burst on one target has met an idle cluster.

## A cost

A change may need an earlier one without declaring it, so it does not fail while a deferred change on the failed target is missing from its builds. During the burst, about 40 defective normal changes waited for hours
for their verdicts. They block nobody. Releasing all their possible prerequisites would admit hundreds of low changes for each.

The awaited changes therefore get a second guaranteed share, first those of the change that awaits the fewest. These are minutes on seeds 1, 2 and 3 of the burst:

| Variant | Median time to the verdict of a waiting change | Changes that wait over two hours | p99 of normal priority |
| --- | --- | --- | --- |
| No share | 223, 266, 217 | 41, 51, 32 | 43.1, 48.9, 43.0 |
| For every waiting change | 180, 204, 133 | 35, 38, 22 | 45.1, 45.5, 43.6 |
| For those that await at most 32 (chosen) | 189, 204, 129 | 34, 38, 22 | 43.6, 45.5, 43.9 |

Most of these changes await more low changes than the share can land in an hour, so they still wait. Two options were not built. A probe with all awaited changes would often fail for a defect of one of them.
A deadline would fail a valid change for a missing dependency that then lands.

## Exact rules and limits in release 0.6

### Low priority

A change of low priority uses the slots that other changes leave, and a minimum share so that it does not starve. Until then it waits outside the queue order, and
later changes may land before it. `mergeq urgent` overrides the priority, and so does stacking a normal change on it. A later change whose builds fail on one of its targets
may need it, and so gets its verdict only once the low change has entered the queue. If it waits for at most 32 such changes, they enter first, with a further minimum share.

A pattern ignores case, and `*` matches any text. It is compared with the commit author's name and address, and with the submitter's user name. The rule
applies at submission, even with `--priority normal`. A change keeps the priority with which it was accepted.

`cancel --author` refuses a name that matches several authors. It cancels other submitters' changes only for an administrator.

`DeferringPlanner` holds a change of low priority, with the `hold_reason` `deferred`, and releases the oldest while 1% of the slots are free and no valuable candidate waits.
Spare slots admit at most one such change per slot, and 128 per target. At any load it admits 5% of the queue's slots or of its other changes, and at least one.

- An urgent change, and one on which a change of normal priority is stacked, is released at once.
- A released change is an ordinary dependency of later changes. The time for which it was held does not make it late.
- A new leader continues from the holds. After a restore, the confirmed changes of low priority are deferred again.
- A change whose builds fail on a target of an earlier deferred change may need that change. It is held as `prerequisite_held`, and gets its verdict only after that change has been released.
