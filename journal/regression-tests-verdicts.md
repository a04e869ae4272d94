# Regression tests of the verdicts and the state machine's limits

Each fix was disabled alone by a small edit of release 0.5, and its test was run. The result counts the test's cases.

| Bug | Test | How the fix was disabled | Result |
| --- | --- | --- | --- |
| `verdict-fix-held-after-harmless-push` | `WaitExitTest.pushAfterTheBreakageDoesNotHoldTheFix` | Any push holds the earlier changes | Fails |
| `verdict-fix-held-after-worker-restart` | `WaitExitTest.lostBuildsDoNotHoldTheFix` | Lost builds count toward a hold | Fails |
| `verdict-fix-held-by-one-bad-worker` | `WaitExitTest.failuresOnOneWorkerDoNotHoldTheFix` | Two failures on any workers suffice | Fails |
| `verdict-fix-stays-held-after-other-fix` | `WaitExitTest.fixReturnsOnceTheTargetOnWhichItFailedIsRepaired` | No retries | Fails |
| `verdict-check-union-times-out` | `WaitExitTest.checkThatExceedsTheTimeoutIsSplit` | Every timeout of a check counts | 2 of 2 fail |
| `verdict-dependency-merge-failure-stalls` | `FailureTest.mergeConflictOfADependencyThatLandsIsNoEvidence` | The merge failure is not discarded | Fails |
| `verdict-fast-losses-never-fail`, `verdict-k3-lost-builds-on-one-worker`, `verdict-lost-builds-starve-budget-of-one` | `WaitExitTest.changeThatLosesEveryBuildFails` | The limit on losses is never reached | 4 of 4 fail |
| `verdict-k1-hold-reverses-conflict` | `FailureCauseTest.changeWithoutAFailureOfItsOwnWinsItsConflict` | A suspect needs no failure | Fails |
| `verdict-untested-worker-confirms-failure` | `FailureCauseTest.workersThatNeverPassedDoNotConfirmAFailure` | All workers count as alike | Fails |
| `verdict-batch-prerequisite-order-lost` | `PrerequisiteTest.keepsTheOrderOfChangesThatWereAcceptedInOneMillisecond` | The order uses the current sequence | Fails |
| `verdict-k4-prerequisite-held-for-mainline` | `FailureCauseTest.changeWaitsForAPrerequisiteThatIsHeldForTheMainline` | Only the holds of suspects are awaited | Fails |
| `verdict-urgent-merge-conflict-fails` | `PrerequisiteTest.mergeConflictDoesNotCountWhileAnEarlierChangeIsMissing` | A merge conflict fails at once | 2 of 2 fail |
| `verdict-defects-cause-false-outages` | `WaitExitTest.defectsThatNameNoTargetAreNoLastingOutage` | 30 discards instead of 2 | Passed, so it now allows 100 builds. The edit takes 301, and the fix 66 |
| `verdict-worker-tests-starve-budget-of-one` | `WaitExitTest.testsOfQuarantinedWorkersLeaveTheOnlySlotToChanges` | Checks may take the last slot | Fails |
| `verdict-policy-switch-strands-change` | `WaitExitTest.everyPolicyFundsThePassesThatAnotherHasRequired` | One pass covers a path | 1 of 4 fail |
| `builds-unstaffed-job-holds-other-changes` | `RequiredJobsPlanningTest.jobWithoutAWorkerDelaysNoCheckOfOtherTargets` | Checks are not split | Fails |
| `verdict-lower-budget-cancels-builds` | `AdaptivePlannerTest.lowerBudgetCancelsNoBuild` | Preemption above the budget | Fails |
| `k32-cascade-takes-two-rounds` | `AdaptivePlannerTest.preemptsTheDoomedBuildsBehindAFailureInOneRound` | One preemption for each head | Fails |
| `k33-chains-of-holds` | `PrerequisiteTest.chainOfHoldsEndsOnceItsSuspectHasFailed` | Unexplained failures are awaited | Fails |
| `raft-overtaken-three-times` | `MoveTest.changeThatArrivesDuringARoundIsPassedInOnlyTwoRounds` | A move does not extend its round | Fails |
| `verdict-losing-worker-never-quarantined` | `FailureCauseTest.workersThatLoseEveryBuildAreQuarantined` | A pass contradicts no loss | Fails |
| `verdict-idle-queue-lands-on-one-pass` | `FailureCauseTest.changeThatArrivesWithoutCapacityNeedsThePassesOfAnIdleQueue` | The number of passes is not computed again | Fails |
| `healthy-workers-quarantined`, its first fix | `WorkerMonitorTest.buildsThatAnOutageFailsAfterItsEndCauseNoQuarantine` | Builds from an outage count | Fails |
| `deep-urgent-stack-stalls` | `AdaptivePlannerTest.moveOfADeepStackTakesLittleWorkAtOnce` | All moved changes are inserted at once | Fails |
| `client-stacked-batch-kills-cluster` | `PendingChangeLimitTest.refusesAStackWhoseInheritedTargetsExceedALimit` | Admission ignores inherited targets | Fails |
| `k30-limits-omit-memory` | `SubmissionAdmissionTest` | No reservations, and builds are not counted | 2 of 3 fail |
| `verdict-restart-resets-hold-count` | `AdaptivePlannerTest.restartedPlannerHoldsASuspectAtMostThreeTimes` | Only the planner counts holds | 1 of 2 fail |
| `verdict-defects-cycle-through-holds` | `AdaptivePlannerTest.doesNotHoldASuspectAgainThatAFailedChangeAwaits` | Awaited suspects are held | 1 of 2 fail |
| `verdict-hang-needs-many-timeouts` | `WaitExitTest.mainlineThatHangsIsBrokenAfterTwoTimeouts` | The first timeout does not count | 2 of 2 fail |
| `verdict-hang-taken-for-slowdown` | `HeldChangeTest.changeThatHangsFails*` | No unsplit check | 3 of 3 fail |
| `verdict-split-check-fails-valid-change` | `HeldChangeTest.slowdownAfterARestartOfTheLeaderFailsNoChange` | A restarted leader trusts its memory | Fails |
| `verdict-direct-pushes-block-fix` | `WaitExitTest.pushesToAnotherTargetDoNotKeepTheFixBehindAFailingChange` | A push to any broken target postpones all holds | 2 of 2 fail |
| The same, with required jobs | `RequiredJobsPlanningTest.pushesToAnotherTargetPostponeNoBreakage` | A check of one job does not keep pushes apart | Fails |
| `verdict-earlier-check-releases-rewrite-holds` | `HeldChangeTest.checkFromBeforeAForcePushEndsNoHold` | Any verified push ends the hold | 2 of 2 fail |
| `verdict-new-dependency-fails-valid-change` | `AddedDependenciesTest.failureBehindANewEdge*` | Named targets are kept | 2 of 2 fail |
| `verdict-new-target-check-is-empty` | `AddedDependenciesTest.check*`, before its fix was [replaced](bugs/review-pending-edge-breaks-healthy-target.md) | Checks are not extended | 2 of 2 fail |
| `k28-false-rejections` | `known-bugs/k28-false-rejections.py` | Open | |

These fixes were disabled together, in one run:

| Bug | Test | How the fix was disabled | Result |
| --- | --- | --- | --- |
| `healthy-workers-quarantined` | `WorkerMonitorTest.failuresThat*` | No failure counts as repeated | 2 of 2 fail |
| `review-pending-edge-breaks-healthy-target` | `HeldChangeTest.changeThatAddsABrokenDependency*` | Added dependencies are ignored | 4 of 4 fail |
| `rewrite-hold-awaits-other-pushes` | `HeldChangeTest.pushesToAnotherTarget*` | Any check of a push delays the retry | Fails |
| `verdict-contained-fix-never-lands` | `HeldChangeTest.fixLandsAlthough*` and `containedFix*` | No contained change is retried | 7 of 7 fail |
| `verdict-contained-prerequisite-ignored` | `HeldChangeTest.changeWaitsForAContained*` | No contained change is awaited | 2 of 2 fail |
| `clients-broken-ci-machine-fails-valid-change` | `HeldChangeTest.jobsThatNeverPass*` | Any number of failures suffices | The valid case fails |

`ContainedBranchTest.landsIfSuccessorOfContainerLacksItsChild` failed while the fix of `verdict-container-waits-for-contained-child` was incomplete.

`tools/check-planted-bugs` caught 28 of 28 bugs on abbdee61.
