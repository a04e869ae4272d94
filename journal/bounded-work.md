# Bounding the work of one entry, round and read

## Problem

All queues share the state thread, the planner's thread and the read thread. A [page](bugs/limits-change-list-blocks-all-reads.md), a [confirmation](bugs/limits-confirm-stalls-cluster.md) and a
[funding](bugs/state-thread-scans-backlog.md) each cost a product of two accepted sizes, and stalled other queues for 5 to 29 s. The goal is 2 s for any load within the limits.

## The search

`benchmarks/run limit-search SEED...` draws a shape: up to 100 queues, 50,000 changes, 10,000 targets per change, all changes on `*`, stacks of 1,000, half of the changes defective or of low priority, 32 failed tests and a
budget of 8,000. It fills the queues up to the limit of admission. Then it applies, in a random order, results, one urgency, many urgencies, a bulk cancellation, a restore's confirmation, a pause, a budget cut and a restart of the planner.

It runs the production state machine and planner on one thread with a heap of 2 GiB. It measures the CPU time of each entry with its observation, and of each round with its commands, and the live heap with three copies of the state.
A slow step prints its stacks. It omits Raft, the history's store, git, HTTP and the collector's time, and an operation with many entries ends after 2 s, so it samples a long drain instead of completing it.

| Seed and shape | Step | Before | Change | After |
| --- | --- | --- | --- | --- |
| 4: stacks of 1,000, half on `*` | An urgent stack | over 20 s | `MoveBatch` | 1.5 s |
| 14: a stack with 10,000 targets | Urgency, confirmation, cancellation of the root | 10.1, 4.9 and 15.3 s | `MoveBatch`, `ConflictSearch` | 10.0, 15.5 and 5.7 s, with a refilled queue |
| | | | Shared target queues | 1.2 s or less |
| 6 and 8: hundreds of changes with 10,000 targets | Confirmation | 3.0 and 3.5 s | `MoveBatch` | 2.2 and 2.4 s |
| | | | Shared target queues, `ChangeBatches` | 1.1 s or less |
| 41 and 4: 500 changes on 200 targets; many urgencies | The planner's observation of one entry | 2.3 and 3.5 s | A limit on the work of `QueueTracker` | 0.9 s or less |
| 112: 240 changes with random halves of 20,000 targets, budget 8,000 | Cancellation of 20 | 15.2 s | Merging sorted lists of contradicted targets | 5.8 s |
| | | | One such list for the builds of a head | 1.6 s |
| | 16 urgencies | 4.6 s | `VisitedRanges` falls back on `ConflictSearch` | 1.6 s or less |
| 14 | Landings ahead of wide probes | 2.2 to 2.4 s | `OmissionIndex` reads the probed heads instead of the targets | 0.8 s |
| 103: wide changes among changes on `*` | A round that examines the waiting changes | 2.5 s | Open. Counting the targets in `PlanningWindow` as work gave 1.4 s, but the tests of `verification` have not run with it | 2.5 s |

The search gained operations between these rows, so a seed's figures compare only roughly. The machine was shared. An operation's timeout is in real time, so two runs of one seed can reach different states:
seeds 14 and 103 each passed once and failed later. Seeds 4 to 6, 8, 9, 12, 14, 39, 41 and 65 to 116 except 103 passed in their latest run, but only 14 and 112 ran on the final state machine. Each batch of new seeds with 10,000 targets found
something, so more would probably find further steps of a few seconds. None filled the heap.

## Design

- **Shared target queues.** Targets that have always had the same changes share one `TargetQueue`. A change with only some of them splits it. Queues are never merged again, so the worst case is that of one queue per target.
- **`ConflictSearch`** stops once it has found every change in the range. When the unvisited changes have fewer queues than the remaining queues have elements, it reads those changes instead.
- **`MoveBatch`** remembers for each queue the range that earlier moves have read, and adds the new omissions to each build once. Events and their order are unchanged, so it needs no rules version.
- **`OmissionIndex`** does not list the omissions of a head that has over 256. Each landing tests that head instead.
- **Division.** `ChangeBatches` gives one entry of a bulk confirmation or cancellation about 200,000 targets. `RoundLimits` gives one round 2,000 holds or releases for verification. A page ends after 20 million steps.

## Options that were not built

| Option | Why not |
| --- | --- |
| A bitmap of each target's changes | It is 64 times faster only where the sequences are dense. For 700 wide changes among 50,000 narrow ones it is no faster than the lists, or eight times their size |
| A cap on the count of dependencies | It changes the API, and helps neither funding nor moves |
| Recompute a build's omissions when they are next read | The common move of one change would then cost each passed build all its dependencies |
| Move all due changes first, and refute afterwards | It reorders events, so logs of versions 1 to 5 would keep the slow path |

## Behind a backlog on `*`

With 45,000 changes on `*`, another queue waited up to 7 s for a build, although the planner used 3 s of CPU time in all. There were two causes:

1. The command that held the whole backlog delayed it by 2.6 to 5.9 s, once, with three coordinators on four busy cores. `RoundLimits` divides that command; its gain on real processes was not measured by itself.
2. Later waits of 7 s had no busy thread. All 32 slots ran builds of 10 s that had started together, and the other queue got the first free one. With `max_slots` of 28 on the backlog's queue they vanish.
   The policy of groups preempts nothing for another queue. That was left: each preemption would discard a needed build to save a wait that falls with the number of slots.

## Limits

- Two families of wide changes whose targets do not share queues still cost targets times changes for one search, up to about 5 million steps.
- A stack is one transition, whatever its size. So is the hold of a whole queue after a restore, and the hold of low-priority arrivals is one command.
- The landing of many changes ahead of thousands of builds reads each of those builds for each change.

## An open step

In seed 103 of the search, one planning round over thousands of waiting wide changes takes 2.5 s. [`planning-window-steps.patch`](planning-window-steps.patch) counts their targets as work. The planner's and the simulator's tests pass with it, and the others have not run.
