# Journal

Each file records one design decision: the problem, every option that was tried with its numbers, and what failed.
It describes the code of its day; the [manual](../docs/README.md) describes today's.

[`bugs/`](bugs/README.md) has one account for each bug, and [Open bugs](open-bugs.md) lists those without a complete fix.

## Planner and verdicts

- [The adaptive policy](adaptive-policy.md)
- [Attribution as the leader's proposals](attribution-proposals.md)
- [The order in which a backlog drains](backlog-order.md)
- [A planner of bounded cost](bounded-planner.md)
- [Causes per test](causes-per-test.md)
- [Exact posteriors, and a prerequisite per pair](exact-inference.md)
- [Failures that no change has caused](external-failures.md)
- [Whose fault is a failed build?](failure-attribution.md)
- [One broken target was declared an outage](false-outage.md)
- [A flaky test marked the mainline broken](flaky-or-broken.md)
- [Flaky tests: ranking, quarantine and verdicts](flaky-tests.md)
- [Holding suspects](held-suspects.md)
- [Hints from the errors of a build](hints.md)
- [Estimating land times](land-time-estimate.md)
- [A budget far above the load](large-budgets.md)
- [Telling a broken mainline from a defective change](mainline-checks.md)
- [Both failures of a verdict must match](matching-evidence.md)
- [Returning to the order of acceptance](order-of-acceptance.md)
- [Dependencies as per-target order](per-target-order.md)
- [One limit on the memory of all planners](planner-memory.md)
- [Planner speed](planner-speed.md)
- [Fitting the policy](policy-fit.md)
- [The progress guard](progress-guard.md)
- [Why the policy stalled on few slots](progress-in-the-policy.md)
- [Moving urgent changes](urgent-moves.md)
- [Reviewing the verdict rules](verdict-rules.md)
- [Verdicts on the leader](verdicts-on-the-leader.md)
- [Exits from waits, and what a result proves](waits-and-evidence.md)
- [Verdicts on workers with one slot](worker-quorum.md)

## Groups and queues

- [One allocator for all queues](cluster-allocator.md)
- [Groups in a flaky repository](flaky-groups.md)
- [Force-pushes across branches](force-pushes-across-branches.md)
- [More capacity from groups](groups-capacity.md)
- [Landing a group](groups-landing.md)
- [Who wins a semantic conflict in a backlog](groups-order.md)
- [Plain batching with bisection](groups-plain-batching.md)
- [Groups under overload](groups-under-overload.md)
- [Low priority](low-priority.md)
- [Many queues on one coordinator](many-queues.md)
- [A coordinator without a further repository's file](missing-repository-file.md)
- [Many queues on too few slots](overloaded-queues.md)
- [Listing one queue's history](queue-history-index.md)
- [A queue's identity, and the scopes of controls](queue-identity.md)
- [When groups start](surges.md)
- [Who sees a queue](queue-permissions.md)
- [What limits the latency of several queues](queues-latency-limits.md)
- [Verdicts when many queues share many workers](trust-across-queues.md)

## State machine and replication

- [Backup and restore](backup-and-restore.md)
- [Delayed control requests](control-requests.md)
- [The shape of core](core-shape.md)
- [CPU starvation](cpu-starvation.md)
- [Restarts beside a dead coordinator, and membership changes](dead-coordinator.md)
- [Dispatch from followers](dispatch-from-followers.md)
- [Interactions in the state machine](feature-interactions.md)
- [Keeping the history exact during log replay](history-store.md)
- [A leader that is slow or half cut off](leader-fitness.md)
- [A leader that still replays its log](leadership-transfer.md)
- [Review of the lease and dispatch protocol](lease-protocol-review.md)
- [Leases and at-most-once starts](lease-protocol.md)
- [Lease timers across elections](lease-timers.md)
- [One faulty link, and then a death](link-faults.md)
- [Ids that a restore loses](lost-change-ids.md)
- [Mapping records to messages by name](message-mapper.md)
- [Modules, packages and dispatch](module-layout.md)
- [The Raft transport, commit notices and failover](raft-transport.md)
- [Epochs after a recovery, and the durability of membership changes](recovery-epochs.md)
- [The restart gate and storage checks](restart-gate.md)
- [Versioning the rules](rules-version.md)
- [Requests and cursors that outlive their state](stale-requests.md)
- [Recovering from damaged storage](storage-recovery.md)
- [A rolling upgrade only from 0.5](upgrade-from-0.5-only.md)

## Git and landing

- [Admission with a slow target command](admission.md)
- [Branch submission](branch-submission.md)
- [Assumptions about git](git-assumptions.md)
- [Connections and CPU of submissions and landings](git-path.md)
- [Twelve thousand changes an hour on git](git-throughput.md)
- [What a change lands](landed-content.md)
- [Pushing 200 changes within 10 s](landing-speed.md)
- [Edits that a revert has taken from a branch](lost-edits.md)
- [Repairing a damaged mirror](mirror-repair.md)
- [Real repositories over HTTP and SSH](real-remotes.md)
- [Refs and tags](ref-listing.md)
- [A git remote that moves back](remote-rollback.md)
- [Pins of a long queue](shared-pins.md)
- [A silent remote](stalled-connections.md)
- [Target analysis](target-analysis.md)

## Builds, workers and test results

- [Caches that unlanded code cannot alter](build-caches.md)
- [Checkouts, fetch errors and logs of real builds](build-checkouts-and-logs.md)
- [The time until a build's command starts](build-start.md)
- [Ending a build's process tree](build-watchdog.md)
- [Builds in CI jobs, and live logs](ci-jobs.md)
- [The fixed costs of a build and of a client command](fixed-costs.md)
- [What a recipe needs before it passes](recipe-evidence.md)
- [Required jobs](required-jobs.md)
- [Confining submitted code](sandbox.md)
- [Reporting every failure of a build command](shell-commands.md)
- [Skipping targets that have passed](target-skipping.md)
- [Reading JUnit XML](test-reports.md)
- [Test results from a command to the queue](test-results-path.md)
- [Workers with several repositories](worker-repositories.md)

## Code hosts and the team's CI

- [An approval and a label belong to one base and one diff](approvals-and-bases.md)
- [Landing only what an approved diff showed](approved-diffs.md)
- [Sending the code host requests only for what has changed](code-host-load.md)
- [Pull requests of several branches and repositories](pull-request-routing.md)
- [Taking pull requests from a code host](pull-requests.md)
- [Shadow mode](shadow-mode.md)
- [A leader with a stale `ci` section](stale-ci-configuration.md)
- [The client for the team's CI](team-ci-client.md)
- [The driver of runs on the team's CI](team-ci-driver.md)
- [Setting up the team's CI, and the scenario that proves it](team-ci-setup.md)
- [Pipelines that stop at a failed stage](team-ci-stages.md)
- [The verdict and the slot of a run on the team's CI](team-ci-verdicts.md)

## Clients, the page and operations

- [The size of the archive](archive-size.md)
- [Browser sessions](browser-sessions.md)
- [Client failover and the order of a replay](client-failover-and-replay.md)
- [Start-up time of client commands](client-start-up.md)
- [Timed pauses and freeze windows](freeze-windows.md)
- [Saying what is really wrong](health-reporting.md)
- [Launching commands and nodes](launcher.md)
- [Many followers of one log](log-followers.md)
- [What happens next, and who should act](next-steps.md)
- [Notifications](notifications.md)
- [A library for the OpenAPI document](openapi-library.md)
- [Many readers, and oversized input](read-path.md)
- [The revert command](revert-command.md)
- [Replaying the history at other budgets](what-if.md)
- [Importing git histories](workload-import.md)

## Measurements

- [The baseline commit](baseline.md)
- [A profile of the acknowledgement's tail](acknowledgement-profile.md)
- [Bounding the work of one entry, round and read](bounded-work.md)
- [Cluster latency and saturation](cluster-speed.md)
- [The latency tail against release 0.2](cluster-tail.md)
- [One hour of 12,000 changes](one-hour-of-load.md)
- [Shedding submissions, and the state thread's cost](overload.md)
- [Past measurements](past-measurements.md)
- [Real git changes on 800 workers](real-git-farm.md)
- [Release 0.6 against release 0.5 and the baseline](release-0.6-comparison.md)
- [Every change of releases 0.2 to 0.5](release-details.md)
- [Draining a queue on 1,000 workers](thousand-workers.md)
- [Where the time goes](where-the-time-goes.md)

## Testing and audits

- [Auditing the promises](audit.md)
- [Code audit](code-audit.md)
- [Design audit](design-audit.md)
- [Deterministic fault simulation](fault-simulation.md)
- [First-use audit](first-use-audit.md)
- [Git landing in the fault simulation](git-fault-simulation.md)
- [Leads on builds and recipes](leads-builds.md)
- [Suspicions about the clients and the lander](leads-clients.md)
- [Leads on code hosts](leads-code-hosts.md)
- [Suspected bugs in the core](leads-core.md)
- [Testers' leads in git](leads-git.md)
- [Leads in replication and the operator's tools](leads-storage.md)
- [Where the manual of release 0.4 promised less than the brief, or contradicted itself](manual-limits.md)
- [Faults on real processes](real-process-faults.md)
- [Regression tests of the bugs in builds](regression-tests-builds.md)
- [Regression tests of a stopped queue](regression-tests-coordinator.md)
- [Regression tests of landed content](regression-tests-git.md)
- [Regression tests of code hosts and clients](regression-tests-hosts.md)
- [Regression tests of storage, replication and credentials](regression-tests-storage.md)
- [Regression tests of the verdicts and the state machine's limits](regression-tests-verdicts.md)
- [Runs of code hosts and clients for release 0.5](runs-code-hosts.md)
- [Simulator, generator and history checker](simulator-and-checker.md)
- [One pool for all test classes](test-pool.md)
