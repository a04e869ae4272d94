# Open bugs and their accounts

The [README](../README.md#known-issues) describes these for users. Models found or listed all of them. Severity 1 is lost data, wrong content, a wrong verdict, an exceeded budget or a security hole;
2 is a crash, a stall or a false refusal; 3 is a wrong answer that decides nothing. An empty last column means that no fix was tried for release 0.7.

## Stalls and verdicts

| Name | Severity | What happens | Tried |
| --- | --- | --- | --- |
| [`short-outage-fails-valid-change`](bugs/short-outage-fails-valid-change.md) | 1 | A target that breaks and recovers between two checks, or two short outages of one platform, fail a valid change. | A patch fixes single outages, costs 7 to 10% of p99, and fails one test |
| [`slowdown-fails-unbuilt-change`](bugs/slowdown-fails-unbuilt-change.md) | 1 | A long slowdown fails a valid change if no such build has ever fit into the timeout. (waits-and-evidence.md#limits) | A hold of 24 hours delayed the verdict on an oversized build |
| [`brief-full-disk-fails-valid-change`](bugs/brief-full-disk-fails-valid-change.md) | 1 | A brief lack of inodes or quota, with no error text, counts as a failure | Narrowed |
| [`cached-tests-pass-check`](bugs/cached-tests-pass-check.md) | 1 | A check passes from an unknown build tool's remote cache, or from its local one without a sandbox, and a valid change is blamed | Narrowed |
| [`lagging-mirror-lacks-tag-or-lfs`](bugs/lagging-mirror-lacks-tag-or-lfs.md) | 1 | Behind a lagging mirror a build lacks a newer tag, and a missing LFS object fails a valid change | A patch fixes it, but forms a cycle of packages |
| `stack-child-lands-alone-in-upgrade` | 1 | During the upgrade to 0.6, one force-push can make a stack child land without its parent. (feature-interactions.md) |  |
| [`groups-order-lost-after-restart`](bugs/groups-order-lost-after-restart.md) | 1 | A planner that restarts under sustained arrivals keeps no order, and a change outside the model (1,000 on one target) can be overtaken on its other targets | Narrowed |
| `backlog-stalls-under-restarts` | 2 | A backlog in groups needs about four rounds between restarts of the planner to progress. (groups-order.md#limits) |  |
| `hook-search-restarts` | 2 | Finding the change that a hook refuses takes about nine pushes and restarts at each failover; the audit's `five-coordinators` took 195 s against 180. (audit.md#audit-of-release-06) |  |
| `low-priority-burst-delays-verdict` | 2 | In a burst of low priority, a failing normal change waits hours for its verdict. (low-priority.md#a-cost) |  |
| `k23-unstaffed-job-repair` | 2 | If no worker has a job's labels, the repair of that job cannot land. (bugs/builds-known-k23-fix-of-jobs-cannot-land.md) |  |

## Defects that pass: recipes, quarantines and skipped targets

| Name | Severity | What happens | Tried |
| --- | --- | --- | --- |
| [`uploaded-reports-unmasked`](bugs/uploaded-reports-unmasked.md) | 1 | A secret outside the environment of `mergeq ci upload`, or in a test's name in a raw upload, reaches the queue's readers | Narrowed; the rest has no fix |
| [`results-quarantine-covers-other-module`](bugs/results-quarantine-covers-other-module.md) | 1 | A quarantine without targets excuses a test of the same name in another target | Narrowed; the rest has no fix |

## The team's CI and code hosts

| Name | Severity | What happens | Tried |
| --- | --- | --- | --- |
| `restored-host-exceeds-ci-budget` | 1 | If a restore of the git server loses a push whose reply no leader recorded, and its backup follows the queue's previous push, the CI exceeds the budget (bugs/restored-code-host.md) | Narrowed |
| [`ci-options-break-budget`](bugs/ci-options-break-budget.md) | 1 | A wrong `--ci-fail-fast` or `--ci-timeout` exceeds the budget until a released run shows it. A CI that ignores `[skip ci]` builds every fence | Narrowed |
| [`ci-lost-runners-count-as-failures`](bugs/ci-lost-runners-count-as-failures.md) | 1 | On a CI that reports a lost runner exactly like a failed test, such as Gitea Actions, one further flake fails a valid change | Narrowed |
| `empty-approval-without-webhook` | 1 | An approval of an empty diff counts if the host loses two records of pushes and the review's webhook. (bugs/pulls-k5-empty-approval-lands.md) | [Argued against](team-ci-verdicts.md#proposed-fixes-that-were-not-built), not tried |
| `gitea-writer-pushes-fence-and-runs` | 1 | On Gitea, a writer can move a run's branch or the fence, and so stop the queue or start an uncharged run | Narrowed |
| [`release-branch-unprotected`](bugs/release-branch-unprotected.md) | 1 | A new branch that matches a pattern has only the team's rules until `connect` runs again | Narrowed |
| [`unconnected-queue-takes-branches`](bugs/unconnected-queue-takes-branches.md) | 1 | A further repository's queue that is added without `--code-host` lands branches without review until a coordinator has its file | Narrowed |
| [`extern-late-job-of-same-name`](bugs/extern-late-job-of-same-name.md) | 1 | A workflow that the host creates only after all others of its push have ended is missed, if the previous run under this leader lacked it too | Narrowed |
| [`extern-early-failure-status-frees-slot`](bugs/extern-early-failure-status-frees-slot.md) | 1 | Without `--ci-cancel-request`, a CI that posts `failure` before a build's end can exceed the budget until it has done so once | Narrowed |
| `ci-staged-pipeline-keeps-slot` | 2 | With default options, each failed run of a staged pipeline keeps its slot, so a few defective changes stop the queue. (team-ci-stages.md) | [Argued against](team-ci-verdicts.md#proposed-fixes-that-were-not-built), not tried |
| `ci-silent-check-blocks-removal` | 2 | A check that never reports blocks the change that removes it, and the remedy is a direct push. (bugs/review-groups-and-team-ci.md) |  |
| [`connect-locks-a-copy`](bugs/connect-locks-a-copy.md) | 2 | On GitHub, `connect` can protect a copy of the repository that has the same tips | Narrowed |
| [`ops-restore-fails-landed-pull-request`](bugs/ops-restore-fails-landed-pull-request.md) | 2 | If a restore loses the landing of a parent, its stacked pull request needs a new approval | Narrowed |
| `review-comments-hide-event` | 3 | On a Gitea that pages by default, 50 pending review comments can hide an event, such as a dependency. (bugs/pulls-paged-timeline.md) |  |
| [`pulls-waiting-status-outlives-label`](bugs/pulls-waiting-status-outlives-label.md) | 3 | A pull request unlabelled while nobody leads keeps "Not queued yet". (bugs/pulls-waiting-status-outlives-label.md) |  |
| [`shared-head-shares-status`](bugs/shared-head-shares-status.md) | 3 | Two queued pull requests with one head commit overwrite each other's status | Narrowed |

## Git, restores and recovery

| Name | Severity | What happens | Tried |
| --- | --- | --- | --- |
| [`revert-of-direct-push-unchecked`](bugs/revert-of-direct-push-unchecked.md) | 1 | A branch built on a reverted direct push lands without that content, unless it is the pusher's own, is submitted after the revert, and the revert names the commit | Narrowed |
| [`partial-revert-counts-as-edit`](bugs/partial-revert-counts-as-edit.md) | 1 | After a commit that reverts some lines or words and makes another edit of the same file, a dependent branch lands without them | Narrowed |
| [`edit-applies-twice`](bugs/edit-applies-twice.md) | 1 | A copy of a landed commit with another author time or subject, or without a common hunk, can land its edits again | Narrowed |
| [`paused-leader-lands-abandoned-push`](bugs/paused-leader-lands-abandoned-push.md) | 1 | A paused leader can land an abandoned push just after the git server has moved back. Landing then stops for an administrator | Narrowed, with a proof for the rest |
| [`git-scanner-outage-fails-valid-change`](bugs/git-scanner-outage-fails-valid-change.md) | 1 | A hook whose scanner is down fails a valid change if the mainline's last 200 commits have no file of that type, or after an hour | Narrowed |
| `ops-K20-old-or-empty-majority` | 1 | A majority of old or empty disks loses requests unnoticed if every worker has restarted too, or there is none, and the fence shows nothing (bugs/ops-K20-empty-majority.md) | Narrowed |
| [`old-disks-further-fence-unread`](bugs/old-disks-further-fence-unread.md) | 1 | After a start from old disks, a cluster that cannot reach its own repository serves requests until a worker shows the loss | Narrowed |
| [`restore-leaves-further-fence`](bugs/restore-leaves-further-fence.md) | 1 | A replaced cluster lands in a repository that the backup lacks, if it runs 0.6 or cannot read its own repository's fence within 2 s | Narrowed |
| [`restore-confirms-cancelled-pull-request`](bugs/restore-confirms-cancelled-pull-request.md) | 1 | A restore queues a pull request again whose cancellation was reported as incomplete, or whose landing was removed and pruned | Narrowed |
| [`test-restore-acts-on-production`](bugs/test-restore-acts-on-production.md) | 1 | A restore into a new directory with the real URL takes over from a running cluster, which writes to the code host for 10 s more | Narrowed |
| `restore-waits-for-every-ci-queue` | 2 | After a restore, no queue builds until every queue with a CI has reached its git server. (team-ci-driver.md) |  |
| [`replica-without-fence`](bugs/replica-without-fence.md) | 2 | A rollback that loses only a direct push, before the fence has followed it, counts as a force-push | Narrowed |
| `lost-edit-false-refusals` | 2 | About 8% of ordinary child branches are refused, and so is any patch of one file over 32 MiB (lost-edits.md) |  |
| `backport-and-rollback-gaps` | 3 | Only `submit` in a clone warns of a backport without `--queue`, and `rollback --push` cannot recreate a branch. |  |

## Queues, controls and access

| Name | Severity | What happens | Tried |
| --- | --- | --- | --- |
| [`late-push-lands-in-freeze`](bugs/late-push-lands-in-freeze.md) | 1 | A push that takes far longer than the leader's recent ones can land inside a freeze. `status` does not name the wait before a window | Narrowed |
| [`freeze-shifted-by-clocks`](bugs/freeze-shifted-by-clocks.md) | 1 | Wrong or suspended clocks shift the ends of timed pauses, and freezes while all clocks are wrong | Narrowed |
| [`submodule-former-name`](bugs/submodule-former-name.md) | 1 | `.lfsconfig` can name another repository by its former name. So can a submodule, through a redirecting server or before that repository has a fence | Narrowed |
| [`access-submit-lands-other-repositorys-branch`](bugs/access-submit-lands-other-repositorys-branch.md) | 1 | In an unknown clone that lacks the branch, and whose remotes lack it or do not answer, `submit` is unchecked, as outside a clone | Narrowed |
| [`access-submodule-fence-check-stops-landing`](bugs/access-submodule-fence-check-stops-landing.md) | 2 | New in 0.7: with several repositories, builds fail if a submodule has or had any merge queue and `readable_repositories` lacks it | Kept, because it is the check of `submodule-former-name` |

## At the limits

| Name | Severity | What happens | Tried |
| --- | --- | --- | --- |
| [`builds-outlive-their-slot`](bugs/builds-outlive-their-slot.md) | 1 | A Docker container, or a build on a cloned machine or in a pause that the guest cannot see, keeps running after its slot is released | Narrowed |
| [`full-heap-never-exits`](bugs/full-heap-never-exits.md) | 2 | A follower that installs a snapshot holds the old and the new state, and exits if they do not fit | Narrowed |
| [`faulty-repository-slows-others`](bugs/faulty-repository-slows-others.md) | 2 | One faulty repository raised the p99 of other queues by 63%, in a run on four cores that was not repeated. (many-queues.md) | Repeated on saturated cores, without a conclusion |
| [`build-exhausts-worker`](bugs/build-exhausts-worker.md) | 2 | A build that exhausts its worker's memory can get another build killed, and one that fills a shared disk waits instead of failing | Narrowed |

## Wrong displays

| Name | Severity | What happens | Tried |
| --- | --- | --- | --- |
| `conflict-partner-not-named` | 3 | A regression: on `peak` and `layered`, a change that fails for a conflict names its partner, or has it among five candidates, in 63 of 128 cases. Release 0.5 had 99. |  |
| `hold-reasons-hidden` | 3 | The API never returns the hold reasons `deferred`, `unverified` and `contained`, although the manual lists the first two. The audit was relaxed for that. |  |
| `k36-early-stamps` | 3 | Events are stamped early after all coordinators restart with one dead and one clock behind. (bugs/k36-early-stamps-and-checkpoints.md) |  |
| `second-receiver-not-notified` | 3 | A second failing receiver causes no notification. (notifications.md#limits) |  |
| `wait-shows-time-for-failing-change` | 3 | `submit --wait` shows a time of landing for a doomed change, and a repeated `revert` hides that its pull request failed. |  |
| `what-if-too-optimistic` | 3 | `budget --dry-run` is up to 32% off under overload or outages. (what-if.md) |  |
| `statistics-mislead` | 3 | Statistics blame the budget for 30% of the latency with idle slots, and omit failed groups. (bugs/wait-for-budget-understated.md) |  |
| `shadow-blames-update-branch` | 3 | Shadow mode attributes a direct push to a pull request updated by rebase. (bugs/pulls-shadow-blames-update-branch.md) |  |
| `verify-blind-on-ci` | 3 | For runs on the team's CI, `verify` checks only the log. |  |
| `stale-final-labels` | 3 | A change whose loss was accepted stays "lost" after its commit returns, and a button squash edited at once counts as closed. (remote-rollback.md; bugs/pulls-merged-by-button-is-cancelled.md) |  |
| `wait-ends-on-one-500` | 3 | One status 500 ends `submit --wait` with one URL, and `in_progress` is repeated without limit. (leads-clients.md) |  |
| [`page-revert-leaves-no-trace`](bugs/page-revert-leaves-no-trace.md) | 3 | A reverted change says "Landed. No action is needed.", and still has the button Revert |  |

## Limits without a complete fix

| Name | What happens | Why |
| --- | --- | --- |
| [`k28-false-rejections`](bugs/k28-false-rejections.md) | Repeated flakes fail a valid change (about 0.5 per `peak` run), and about half of the defects of the profile `intermittent` land. (bugs/k28-false-rejections.md) | No observer can tell n flakes from a defect. The rate can fall: apply the bound for flaky tests to targets without reports too. |
| `removed-before-any-poll-lands-again` | A commit pushed and force-pushed away before any coordinator saw it lands again with a branch that has it. (bugs/git-removed-direct-push-lands-again.md) | Impossible on plain git: the remote looks as if the commit was never there. With a code host, record removals from the push webhook's old tip or Gitea's activity feed, which shadow mode already reads. |
| `lost-landing-confirmed-until-fetch` | A landing that the git server lost is still reported as landed for 1 to 30 s. (remote-rollback.md#limits) | Cannot be closed: the server can lose it just after any check. Detection and `rollback --push` are the right design. |
| `withdrawal-races-push` | A pull request closed, unlabelled or deleted between the last check and the push still lands. (bugs/pulls-deleted-branch-lands-unmerged.md) | Impossible: the host has no transaction over a label and a ref. What lands was approved and built. |
| [`k11-second-fault`](bugs/k11-second-fault.md) | The queue stops if one of three coordinators dies while another starts or is demoted, or one of five restarts within 5 s of two deaths. (bugs/k11-second-fault.md) | Proven unavoidable while old disks are tolerated, and the brief allows the pause. |
| [`k38-starved-cluster`](bugs/k38-starved-cluster.md) | Coordinators without CPU are unavailable or leave slots empty. (bugs/k38-starved-cluster.md) | Impossible: a majority must run. `CPUWeight` in the unit and a lower priority for local builds remove the usual cause. |
| `k21-single-replay-differs` | A single coordinator can replay a rare landing of release 0.3 differently. (bugs/k21-diverged-replica-serves.md) | The old index is not stored, so exact replay is impossible. The effect is a later evaluation. Refusing a 0.3 log with entries after its snapshot would end it. |
| [`k25-late-pause`](bugs/k25-late-pause.md) | A delayed pause or drain without `control_version` undoes a later resume. (bugs/k25-late-pause.md) | A pause must work without a prior read, and this errs on the safe side. The command line sends the version. |
| `groups-later-change-wins` | With groups (the default of a new cluster), the later of two conflicting changes lands and the earlier one fails, under sustained overload or after two flakes. (groups-order.md) | The design allows overtaking a change that is held under overload, and the verdict is true on the mainline that resulted. The case of two flakes is `k28-false-rejections`. |
| `held-changes-delay-verdict` | A failing change behind three or more changes held for the mainline waits for the repair. (waits-and-evidence.md#limits) | The wait is safe, and ends with the repair. |
| [`healthy-workers-quarantined`](bugs/healthy-workers-quarantined.md) | Five unrelated failures in a row quarantine a healthy worker until a check passes. (bugs/healthy-workers-quarantined.md) | Indistinguishable until the check, which ends it. Accept it. |
| `quarantined-test-hides-defect` | A change that really breaks a quarantined test lands. (docs/operators/test-results.md) | That is what a quarantine asks for. |
| `undeclared-dependency-breaks-mainline` | Changes that share only an undeclared dependency are never built together and can break the mainline. (manual-limits.md row 5) | It cannot be seen without tracing what builds read. |
| `trusting-options-forge-passes` | `--sandbox none`, writable paths, `--sandbox-network host`, `--pass-reuse trusted`, a CI job's token, or a change that edits its own test script or pipeline can forge or corrupt a result. (manual-limits.md rows 6 and 22; sandbox.md) | The defaults are safe, and each of these is an operator's explicit choice. |
| `shell-hides-failure-residue` | An arithmetic error in a file sourced outside POSIX mode skips a command, and an invalid `grep` pattern counts as no match, so a build can pass. (bugs/field-commands-common-idioms.md; bugs/review-shell-hides-match.md) | Both equal plain Bash. |
| `agit-subject-lacks-topic` | An AGit pull request's commit lacks the topic. (bugs/clients-gitea-message-differs.md) | The API lacks it. Accept it. |

## Leads

- With half of 800 one-slot workers broken for an hour, two valid changes failed in ten simulated incidents ([quorum](worker-quorum.md)).
- A worker's token can stop the cluster with a false report of lost requests.
- A new leader with an open intent once read a commit that it had not fetched, and checked its mirror needlessly.
- A backlog that was accepted before an overload enters the queue unverified and in order. When slow first builds made groups start behind 1,300 such changes, almost nothing landed for 100 minutes.
- By reading: a kill between the scheduling of a change and the end of that poll makes Buildbot build the branch twice, which `TeamCiIT` would report.
- The progress guard acted in 2 of 800 random workloads, with 16 slots and a chain of defects on one target. The policy's mistake was not found.
- One valid change failed once in a simulated load of 296 changes in which intermittent defects land. It did not repeat, and was not examined.
- With two workers, one of them behind a stalled mirror, the confirming build keeps going to the stalled one, and a verdict on builds of 1 s took 387 s.
- By reading: final changes stay in the model of groups without a charge, and one wide change that lacks memory keeps later ones out of that model.
- An exception in a build's start, a worker's message or a queue's tick is logged and stops nothing else, but shows no problem.
- [`fault-tests/run dead-worker`](bugs/worker-crash-stops-speculation.md#the-scenario-can-report-a-path-that-awaits-a-confirmation) can fail for a path whose change only awaits the confirmation of a failure.
  The [audit](audit.md) can report a slow drain in `five-coordinators` with git. `fault-tests/run team-ci` has [never passed with groups and a restore](team-ci-verdicts.md).

## Limits that the manual states

- Groups and probes skip no targets, and the npm recipe applies the quarantine only to a script that ends with Jest.
- With under 64 slots, a burst with many conflicts drains 20 to 30% slower than without groups. A stack child never lands in one group with its parent.
- A queue with over 32 slots forms no groups if its failures name no target. While it forms groups, the planner ignores hints, and probes [fill the free slots](bugs/groups-fix-shares-its-probe.md) while the mainline is broken.

## Tests that are expected to fail

`known-bugs/run` runs one script for each of `access-submodule-fence-check-stops-landing`, `builds-repair-of-unstaffed-job`, `k28-false-rejections`, `k38-starved-cluster`, `ops-restore-fails-landed-pull-request`.
The accounts of older bugs name their tests. Most other bugs above have no such test.

| Issue | Test | Account |
| --- | --- | --- |
| A pipeline that skips later checks keeps its slot. No safe fix exists | CiSimulationTest.failedStageReleasesItsSlotUnderDefaultSettings | [Account](team-ci-stages.md) |
| A single lost runner counts as a flake | CiSimulationTest.lossOfOneChangesRunnersAndOneFlakeFailNoChange | [Account](bugs/ci-lost-runners-count-as-failures.md) |
| A restore loses an unacknowledged push | CiSimulationTest.runsOfAnUnacknowledgedPushKeepTheirSlotsAfterARestoreOfTheGitServer | [Account](bugs/restored-code-host.md) |
| The later change wins after two flakes, or under overload | BacklogConflictTest.earlierChangeWinsAfterTwoFlakesOrUnderOverload | [Account](groups-order.md) |
| A paused leader lands an abandoned push | RemoteRollbackTest.pausedLeaderDoesNotLandAnAbandonedIntentAfterARollback | [Account](remote-rollback.md) |
| A short outage of one target fails a valid change | ShortOutageTest | [Account](bugs/short-outage-fails-valid-change.md) |
| A lagging mirror lacks a newer tag | CheckoutContentTest.buildBehindALaggingMirrorHasATagThatIsNewerThanItsCommits | [Account](bugs/lagging-mirror-lacks-tag-or-lfs.md) |
| A stack child lands alone during the upgrade | InteractionTest.stackChildFailsWithItsParentUnderRulesVersion4 | [Account](feature-interactions.md) |
