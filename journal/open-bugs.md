# Open bugs and their accounts

[Known issues](../docs/known-issues.md) describes these for users. Each account says what was tried, and names its test.

| Name | What happens |
| --- | --- |
| [`k28-false-rejections`](bugs/k28-false-rejections.md) | Flakes can fail a valid change, and an intermittent defect can land |
| [`k11-second-fault`](bugs/k11-second-fault.md) | The queue stops, without loss, if one of three coordinators dies while another is starting or demoted, or if one of five restarts within 5 s of the death of two. No safe fix exists |
| [`k38-starved-cluster`](bugs/k38-starved-cluster.md) | Coordinators without enough CPU are unavailable, or leave slots empty when thousands of builds end each second. No fix exists |
| [`k25-late-pause`](bugs/k25-late-pause.md) | A delayed pause or drain without `control_version` undoes a later resume or undrain |
| [`k36-early-stamps-and-checkpoints`](bugs/k36-early-stamps-and-checkpoints.md) | Events can be stamped early after a restart of all coordinators, if one is dead and another's clock is behind |

Some fixes leave rarer cases, which their accounts describe:

- [Landed content](bugs/git-removed-direct-push-lands-again.md): a new branch lands again a commit that a force-push removed before any coordinator saw it. No fix exists.
  A revert of only some lines of one inserted block, or of some words of a line that was edited since, [counts as an edit](lost-edits.md#limits).
- [Hooks](bugs/git-scanner-outage-fails-valid-change.md): the outage of a hook's scanner fails a valid change if the hook still accepts files that it does not scan. No fix exists.
- [Approvals](bugs/pulls-k5-empty-approval-lands.md): the approval of an empty diff counts if the code host loses both the push that emptied it and the one that restored it, and no webhook reports the review.
- [Pull requests](bugs/clients-gitea-message-differs.md): the subject of an AGit pull request lacks the topic that the merge button names, because Gitea's API omits it.
- [Verdicts](waits-and-evidence.md#limits): a long slowdown fails a valid change if no such build has ever fit into the timeout, and a failing change behind three or more changes that are held for the mainline waits for the repair.
  A healthy worker is [quarantined](bugs/healthy-workers-quarantined.md) until a check passes if five unrelated builds in a row fail only there.
- [Remotes](remote-rollback.md): a landing that the git server has lost is still reported as landed until the next fetch. An object that a lagging Git LFS mirror lacks fails the build, and a build behind a lagging mirror can lack the newest tags.
  A leader that can fetch but not push, or that alone cannot reach the CI system, [keeps leading](leader-fitness.md).
- [Code hosts](bugs/pulls-paged-timeline.md): on a Gitea that pages by default, 50 or more pending review comments can hide an event of the timeline.
  Shadow mode can [misattribute](bugs/pulls-shadow-blames-update-branch.md) a direct push after an update by rebase.
- Order: a later change can win a conflict in the cases listed there. A contained branch that becomes urgent just before `resume` can lose to its container, and a flaky test rarely marks the mainline broken.
- [Reverts](lost-edits.md#limits): the revert of a directly pushed commit is not checked, and a few refusals print no command.
- [Failovers](remote-rollback.md): a paused leader can land an abandoned push if the git server also moves back. A test restore without a code host still launches CI jobs.
- [Upgrades](feature-interactions.md): until every coordinator runs 0.6, a stack child can land without its parent after a force-push that lands a branch containing that parent.
- Build commands: a few valid ones fail every build, such as `$(xargs -I% grep ...)` without a match, or `eval "$(cat functions.sh)"` with a hyphen in a function's name.
- [Fault tests](bugs/worker-crash-stops-speculation.md#the-scenario-can-report-a-path-that-awaits-a-confirmation): `fault-tests/run dead-worker` can fail for a path whose change only awaits the confirmation of a failure.
- [Jobs](bugs/builds-known-k23-fix-of-jobs-cannot-land.md): if no worker has the labels of a job that applies to all targets, its repair lands only once you give those labels to a worker. No safe fix exists.
- Test results: groups and probes skip no targets, and a new build command in the workers' own configuration voids no pass. Uploaded reports are not masked.
  With Bazel, a [silent crash](bugs/results-quarantine-excuses-other-failures.md) goes unnoticed if a quarantined test failed in the same run. The npm recipe applies the quarantine only to a script that ends with Jest.
  A Maven module [cannot use a file](bugs/results-maven-skipped-tests-write-output.md) that a dependency's test writes into its JAR.
- Groups: of two changes that fail only together, the later one [can win](groups-order.md#limits) under sustained overload, or after two flakes.
  With under 64 slots, a burst with many conflicts drains 20 to 30% slower than without groups. A stack child never lands in one group with its parent, and a group has the timeout of a single build. Failed groups are missing from a target's slot time.
  A queue with over 32 slots forms no groups if its failures name no target. While it forms groups, the planner ignores hints, "may conflict with" can omit the real partner, and probes [fill the free slots](bugs/groups-fix-shares-its-probe.md) while the mainline is broken.
- Your team's CI: after a restore, no queue funds a build until every queue that uses a CI has listed its branches.
  Without `--ci-fail-fast` or `--ci-timeout`, each failed run of a pipeline that skips its later checks keeps its slot until you release it. A check that never reports blocks the change that would remove it.
  The [loss of a single run's runner](bugs/ci-lost-runners-count-as-failures.md) counts like a flake. If a restore of the git server loses a push that no leader has recorded, its runs [can exceed the budget](bugs/restored-code-host.md#limit).
  On Gitea, any writer can push the runs' branches, and with `--ci-account` also the fence. `mergeq verify` checks such runs only in the event log.
- Queues: a new release branch is protected only after `mergeq connect` runs again.
  During a burst of thousands of changes of low priority, a later change that fails on their targets can [wait hours](low-priority.md#a-cost) for its verdict. The check that keeps a submodule from naming another repository of the cluster misses a former name.
  A force-push of a branch other than the default [counts only for its own queue](force-pushes-across-branches.md). Only `mergeq submit` in a clone detects a backport without `--queue`. `mergeq rollback --push` cannot recreate a branch.
  Pull requests with one head commit share one status. After a start from old disks, a further queue's fence is read only once the queue has work.
- [Storage](bugs/ops-K20-empty-majority.md): a majority of old disks, or of empty ones whose configuration directories are read-only, goes undetected without a repository, or if only the last minute's requests are lost.
  A single coordinator can [replay a rare landing](bugs/k21-diverged-replica-serves.md) of release 0.3 differently.
- One check on a failing worker can [mark the mainline broken](bugs/one-check-declares-a-breakage.md).
- The [audit](audit.md) can report a slow drain in `five-coordinators` with git, and an early `queue_full` in `limits`.
- Controls: a late push can land inside a [freeze](freeze-windows.md), and a [revert](revert-command.md) can miss its urgency. A waiting pull request's status can [outlive its label](bugs/pulls-waiting-status-outlives-label.md).

## Tests that are expected to fail

The accounts of older bugs name theirs.

| Issue | Test | Account |
| --- | --- | --- |
| A pipeline that skips later checks keeps its slot. No safe fix exists | CiSimulationTest.failedStageReleasesItsSlotUnderDefaultSettings | [Account](team-ci-stages.md) |
| A single lost runner counts as a flake | CiSimulationTest.lossOfOneChangesRunnersAndOneFlakeFailNoChange | [Account](bugs/ci-lost-runners-count-as-failures.md) |
| A restore loses an unacknowledged push | CiSimulationTest.runsOfAnUnacknowledgedPushKeepTheirSlotsAfterARestoreOfTheGitServer | [Account](bugs/restored-code-host.md) |
| The later change wins after two flakes, or under overload | BacklogConflictTest.earlierChangeWinsAfterTwoFlakesOrUnderOverload | [Account](groups-order.md) |
| A lagging mirror lacks a newer tag | CheckoutContentTest.buildBehindALaggingMirrorHasATagThatIsNewerThanItsCommits | [Account](bugs/builds-stalled-mirror-fails-changes.md) |
| A submodule uses a former name | SeveralRepositoriesTest.landedSubmoduleCannotNameAnotherRepositoryByItsFormerName | [Account](worker-repositories.md) |
| A force-push of another queue's branch | RevertedContentTest.refusesCommitThatAForcePushRemovedFromAnotherQueuesBranch | [Account](force-pushes-across-branches.md) |
| The revert of a direct push | RevertedContentTest.refusesChildOfRevertedDirectPush | [Account](lost-edits.md) |
| A paused leader lands an abandoned push | RemoteRollbackTest.pausedLeaderDoesNotLandAnAbandonedIntentAfterARollback | [Account](remote-rollback.md) |
| A stack child lands alone during the upgrade | InteractionTest.stackChildFailsWithItsParentUnderRulesVersion4 | [Account](feature-interactions.md) |
| Bazel: a crash after a complete report | RecipeResultsIT.bazelExcusesOnlyQuarantinedFailures (the case late_crash) | [Account](test-results-path.md) |
| `xargs -I% grep`, and `eval` with a hyphen | ShellScriptTest.runsRareIdiom | [Account](bugs/field-commands-common-idioms.md) |

These have no such test:

A lagging LFS mirror; a new build command in the workers' configuration; unmasked uploads; a partial revert; a leader that can fetch but not push; a lost landing until the next fetch;
a check that never reports; an unprotected new release branch; one status for one head commit; Gitea's paged timeline; shadow mode after a rebase; an urgent contained branch before `resume`;
a test restore that launches CI jobs; the wait behind low priority; a further queue's fence after old disks; and the listed limits of speed, display, access on Gitea and commands.
