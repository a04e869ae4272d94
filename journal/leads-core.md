# Suspected bugs in the core

Models that read the code of releases 0.4 and 0.5 listed these suspicions. Unless a row says otherwise, a test here runs the state machine and the planner in virtual time.
Each named test of a newly fixed suspicion fails on 98e4f8d1.

| Suspicion | Outcome |
| --- | --- |
| Failures in trees without a prerequisite count as evidence | [Real, and fixed](bugs/verdict-refuted-failure-confirms-verdict.md) |
| Merge conflicts count as flaky tests | [Real, and fixed](bugs/verdict-dependency-merge-failure-stalls.md): `QueueTracker` ignores a dependency's merge failure |
| A check keeps its first worker's name after it moves | [Real, and fixed](bugs/verdict-moved-check-trusts-bad-worker.md) |
| A restart resets the count of holds | [Real, and fixed](bugs/verdict-restart-resets-hold-count.md) |
| After a restart in an outage, no check ends it | Not reproduced, with or without pending changes: `FailureCauseTest.outageEndsAfterARestartOfTheLeader` |
| `RebuildingPlanner` swallows a failed read of the history | By reading, no longer: [the store stops the node](bugs/raft-history-damage-spreads.md), whatever its caller does |
| A follower that cannot connect reports ready | [Real, and fixed](bugs/raft-isolated-follower-reports-ready.md) |
| The watchdog, a follower's stalled disk, and the members in a snapshot's manifest | See [the storage leads](leads-storage.md) |
| Failures on a target that leaves the fault still count | Real by reading. They are discarded: `FailureCauseTest.failuresOnATargetThatLeavesTheFaultAreDiscarded` |
| The worker of a check stays trusted after it restarts with a bad image | Real. Its trust now ends with its session: `FailureCauseTest.workerThatRestartsAfterItsCheckIsNotTrusted` |
| Checks that a lapsed lease aborts make the mainline broken | Real, and fixed: `FailureCauseTest.checksThatALapsedLeaseAbortsDoNotBreakTheMainline` |
| Two bad workers take turns with the recovery checks | Fixed: `WaitExitTest.recoveryChecksVisitEveryWorker` |
| An urgent change that has not moved yet stays pending after a merge failure | Real by reading, while a push is open. It is now held. There is no test |
| A superseded prerequisite counts as one that cannot land | Real, and fixed: `PrerequisiteTest.chainOfHoldsContinuesIfItsSuspectIsSuperseded` |
| A retry that meets a new rewrite conflict fails the change at once | Real, and now rejected: `WaitExitTest.rewriteConflictDelaysNoLaterVerdictAndEndsAfterADay` |
| An urgent child releases its held parent without a backoff | By reading, harmless: the parent's next failure clears that urgency |
| Discarded merge failures use up the discards for outages | No: only failed commands count |
| On an overloaded queue, defective changes cycle as `prerequisite_held` | [Real, and fixed](bugs/verdict-defects-cycle-through-holds.md) |
| A pass of only ignored paths runs nothing, and makes a broken worker trusted | True by reading, and not run. A wrong verdict needs a second broken worker or a flake. The queue cannot know what a build ran |
| A change that hangs gets a split baseline | [Real, and fixed](bugs/verdict-hang-taken-for-slowdown.md) |
| The check that ends a timeout of `*` can name a target that never landed | By reading, true and harmless: such a target must not fail a build, and any pass ends that fault |

## Three promises of the brief

| Promise | Evidence |
| --- | --- |
| Choosing k builds costs about k work, for 300 heads with 10 to 16 dependencies | `PathStreamTest.costsKLogKComparisonsFor300Heads` counts the comparisons |
| A verdict cancels the builds of 200 dependents at once | `LandingTest.failureCancelsTheBuildsOf200DependentsInOneTransition`. On real processes, a tester saw all 97 doomed builds of 199 dependents cancelled in that transition, and refunded within 92 ms |
| Before the verdict, one round preempts the doomed builds | `AdaptivePlannerTest.preemptsTheDoomedBuildsBehindAFailureInOneRound` |
