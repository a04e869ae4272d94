# Bugs

Each account has the symptom, the cause, the fix and its test.

- [The removal of a queue hid its changes and events](access-deleted-branch-erases-history.md)
- [In a clone, the first submission to a pattern's new branch was refused](access-first-submission-from-clone-refused.md)
- [One hanging remote blocked the writes of every repository](access-hanging-remote-blocks-all-writes.md)
- [A delayed attempt of `notifications discard` dropped later notifications](access-late-discard-drops-notifications.md)
- [A delayed control undid a later one of another scope](access-late-resume-ends-wider-pause.md)
- [Another queue overwrote the alias of an acknowledged id](access-other-queue-takes-acknowledged-id.md)
- [An outage of the cluster's own remote stopped every repository's CI jobs](access-own-remote-stops-all-ci-jobs.md)
- [A pattern silently skipped a branch with a long or non-ASCII name](access-pattern-skips-legal-branch.md)
- [A queue that was added again acknowledged its predecessor's id](access-readded-queue-acknowledges-old-id.md)
- [A queue that was added again said that reverted edits were on the mainline](access-readded-queue-calls-reverted-edits-landed.md)
- [`revert` trusted commit messages](access-revert-trusts-commit-message.md)
- [`submit` in a clone landed another repository's branch of the same name](access-submit-lands-other-repositorys-branch.md)
- [The check of fences stopped builds that release 0.6 ran (partly intended)](access-submodule-fence-check-stops-landing.md)
- [A submodule read the mirror of another repository](access-submodule-reads-mirror-of-other-repository.md)
- [A refused control of all queues took effect in some](all-queues-control-is-partial.md)
- [The audit counted its own start as a late release](audit-counts-its-own-start.md)
- [Under Bazel, a quarantined failure hid a crash or an early stop](bazel-quarantine-hides-crash.md)
- [A disk that filled and emptied between two samples failed a valid change](brief-full-disk-fails-valid-change.md)
- [A build could use up its worker's memory and disk](build-exhausts-worker.md)
- [An accepted command ran until its timeout](builds-accepted-command-fails-valid-change.md)
- [A loop before `||` hid a failure](builds-ambiguous-command-accepted.md)
- [The Bazel recipe missed the tool of an aspect in `.bazelrc`](builds-bazel-aspect-tool-missed.md)
- [A glob and its first match were never built together](builds-bazel-concurrent-glob-missed.md)
- [The Bazel recipe missed the files that a loaded or included file names](builds-bazel-loaded-file-missed.md)
- [A change emptied its job's script](builds-change-truncates-job-command.md)
- [A check replaced a project's default of `GODEBUG`](builds-check-replaces-godebug.md)
- [A check without a sandbox lacked its settings](builds-check-without-sandbox-keeps-test-caches.md)
- [A build altered another CI job's checkout](builds-ci-job-alters-other-checkout.md)
- [A copied cache names another slot's checkout](builds-copied-cache-has-other-slots-paths.md)
- [A cache copied from another slot](builds-copied-cache-skips-make.md)
- [Checkouts kept the old name of the default branch](builds-default-branch-name-is-stale.md)
- [A failure was lost in a piped loop or a job](builds-errexit-lost-in-pipe-or-job.md)
- [`exit 0 1` passed](builds-exit-with-two-words-passes.md)
- [`exit` did nothing in an exported function](builds-exported-function-loses-exit.md)
- [The shell rewriter hid failures](builds-failed-substitution-ignored.md)
- [The mask for secrets renamed a failed target](builds-failed-target-is-masked.md)
- [A false condition in the last statement failed the build](builds-final-condition-fails-build.md)
- [mergeq's own caches filled a worker's disk](builds-full-cache-fails-valid-changes.md)
- [A running CI job idled beside waiting builds](builds-idle-ci-job-gets-no-waiting-build.md)
- [A default ACL survived in a checkout](builds-known-k14-default-acl.md)
- [`sh -c`, computed scripts, traps and unawaited jobs hid failures](builds-known-k15-hidden-failure.md)
- [The fix of a bad `jobs.yaml` could not land](builds-known-k23-fix-of-jobs-cannot-land.md)
- [Two workers with one name were both accepted](builds-known-k26-duplicate-worker-name.md)
- [Files survived in a gitlink's directory](builds-leftovers-in-gitlink-directory.md)
- [Changes landed on the old version of the mainline's script](builds-mainline-script-edit-skips-rebuild.md)
- [The Maven recipe missed coordinates in a property](builds-maven-coordinates-in-property-missed.md)
- [A module that only a remote artifact uses was missed](builds-maven-remote-artifact-hides-module.md)
- [The Maven recipe ignored a second POM in a directory](builds-maven-second-pom-missed.md)
- [A missing LFS object was `lost` on Gitea](builds-missing-lfs-object-is-lost.md)
- [A negated `grep` of a missing file failed the build](builds-negated-command-fails.md)
- [With one test runner at the root, the npm recipe ran no test](builds-npm-root-runner-runs-nothing.md)
- [A change failed on the jobs that its dependency replaced](builds-old-jobs-fail-dependent-change.md)
- [A build outlived its slot on a suspended machine, or in a container](builds-outlive-their-slot.md)
- [Seven more commands differed from their meaning](builds-rewritten-command-differs.md)
- [The sandbox showed other nodes' files](builds-sandbox-shows-cluster-directory.md)
- [Builds started with SIGQUIT blocked](builds-sigquit-is-blocked.md)
- [A stop during a checkout kept the slot](builds-sigterm-in-checkout-keeps-slots.md)
- [A silent submodule server delayed builds](builds-silent-submodule-server-delays-builds.md)
- [A submodule stacked on its entry failed](builds-stacked-submodule-fails.md)
- [A mirror that lagged failed valid changes](builds-stalled-mirror-fails-changes.md)
- [An outage of a submodule's server failed a change](builds-submodule-outage-fails-change.md)
- [A submodule kept its first tags](builds-submodule-tags-are-stale.md)
- [An unlisted local submodule was fetched](builds-unlisted-local-submodule-fetched.md)
- [A job without a worker held changes that did not need it](builds-unstaffed-job-holds-other-changes.md)
- [`wait` hid a failed job](builds-wait-for-several-jobs.md)
- [A change of 150,000 files stopped the worker](builds-wide-change-exhausts-worker-heap.md)
- [A check of the mainline passed from the cached results of an unknown tool](cached-tests-pass-check.md)
- [Checks in advance filled a small budget](checks-in-advance-fill-the-budget.md)
- [A rerun on Gitea Actions erased a failure](ci-actions-rerun-erases-failure.md)
- [Deleting a release branch landed its backport on `main`](ci-deleted-base-lands-on-main.md)
- [After `disconnect`, a status still said "Queued"](ci-disconnect-leaves-queued-status.md)
- [After one failed check, the uploads of the run's other checks were refused](ci-early-verdict-refuses-uploads.md)
- [Runs that could not be pushed took the whole budget](ci-hanging-remote-takes-all-slots.md)
- [`CiJobsIT.duplicateAndLateJobsBuildNothingAcrossAFailover` failed once](ci-jobs-test-failed-once.md)
- [A late "queued" status reopened a passed check](ci-late-queued-status-keeps-slot.md)
- [A push that Buildbot lost in a crash stalled verdicts](ci-lost-push-stalls-verdicts.md)
- [A loss of all runners can count as evidence against a change](ci-lost-runners-count-as-failures.md)
- [The backport of a deleted release branch landed on `main` if that branch had once been merged](ci-merged-base-deleted-lands-on-main.md)
- [One refused cancellation stopped all later ones](ci-one-refused-cancel-blocks-others.md)
- [A Buildbot buildset without requests kept its slot for ever](ci-open-buildset-keeps-slot.md)
- [A wrong option freed slots without a bound](ci-options-break-budget.md)
- [On the team's CI, a quarantined test that always fails shows 0 consecutive failures](ci-quarantine-failures-never-counted.md)
- [A queue's build command was never run beside a CI](ci-queue-build-command-ignored.md)
- [An approval survived the recreation of its base](ci-recreated-base-keeps-approval.md)
- [A protection's refusal said "No action is needed"](ci-refused-push-says-no-action.md)
- [`mergeq ci release` did not find the runs of a further queue](ci-release-ignores-further-queues.md)
- [A removed queue left its branches](ci-removed-queue-leaves-branches.md)
- [A rerun by hand refuted a correct `--ci-fail-fast`](ci-rerun-disables-fail-fast.md)
- [A protection rule `*` made `connect` refuse the CI](ci-star-rule-refuses-connect.md)
- [The timeout released runs whose second check had not started](ci-timeout-frees-unstarted-check.md)
- [A pull request without a valid approval reached the CI](ci-unapproved-tree-reaches-ci.md)
- [A repeated branch submission landed a cancelled branch](client-cancelled-branch-lands.md)
- [Two concurrent requests with one id and different commits were both acknowledged](client-concurrent-id-acknowledges-other-commit.md)
- [Commands exited with status 0 although their output was lost](client-exit-0-without-result.md)
- [Small answers contradicted the manual](client-http-contract-gaps.md)
- [Paging skipped or repeated a change that moved](client-list-skips-urgent-change.md)
- [`submit` after a push acknowledged the previous commit](client-resubmission-acknowledges-old-commit.md)
- [Without a quorum, open pages blocked the probes](client-sessions-block-probes-without-quorum.md)
- [The survivor of a removal refused every session](client-sessions-refused-after-removal.md)
- [A signed-out session worked again](client-signed-out-session-revives.md)
- [Slow downloads blocked all reads of logs](client-slow-log-readers-block-logs.md)
- [Slow event streams exhausted the heap](client-slow-streams-exhaust-heap.md)
- [One stacked batch stopped the queue for good](client-stacked-batch-kills-cluster.md)
- [`submit --wait` read a piped configuration twice](client-wait-rereads-piped-config.md)
- [The Bazel recipe missed a rule that `WORKSPACE` hands to a rule set](clients-bazel-implicit-tool-missed.md)
- [Options for `query` in `.bazelrc` hid dependencies](clients-bazel-query-option-hides-dependency.md)
- [CI jobs on a broken machine took every session](clients-broken-ci-job-holds-queue.md)
- [One broken CI machine failed valid changes](clients-broken-ci-machine-fails-valid-change.md)
- [A landing's subject differed from that of Gitea's merge button](clients-gitea-message-differs.md)
- [An author could lift a request for changes on Gitea](clients-gitea-new-request-lifts-objection.md)
- [A closed dependency in an unreadable repository blocked a pull request](clients-gitea-private-dependency-blocks-forever.md)
- [A site administrator of Gitea could not queue a pull request](clients-gitea-site-administrator-cannot-queue.md)
- [A merge template closed an issue that an HTML comment mentioned](clients-gitea-template-closes-wrong-issue.md)
- [A check's `GOFLAGS` broke a Makefile](clients-goflags-breaks-mainline-check.md)
- [An LFS pointer on a host without an LFS server stalled the queue](clients-lfs-pointer-without-server-stalls.md)
- [Workers ignored `.lfsconfig`](clients-lfsconfig-ignored.md)
- [The log of a running build with jobs said `passed`](clients-log-of-running-build-says-passed.md)
- [The Maven recipe missed a module that a path names through a property](clients-maven-path-in-property-missed.md)
- [The Maven recipe ignored a leading wildcard](clients-maven-wildcard-path-missed.md)
- [Moving a submodule that has a submodule failed a valid change](clients-moved-submodule-fails.md)
- [The npm recipe built the root after a workspace that needs it](clients-npm-root-built-last.md)
- [A reverted pull request that was reopened was closed again as landed](clients-reopened-squash-is-closed-again.md)
- [Shadow mode rejected a pull request for an earlier merge's defect](clients-shadow-blames-wrong-merge.md)
- [Valid Bash failed every build](clients-shell-fails-valid-command.md)
- [Six more accepted commands hid a failure](clients-shell-hides-failure.md)
- [Two pipelines that fail in Bash passed](clients-shell-pipeline-hides-failure.md)
- [An unlanded submodule commit chose the LFS server](clients-submodule-lfsconfig-not-landed.md)
- [The repair of a pruned submodule commit could not land](clients-submodule-repair-refused.md)
- [Every user saw other queues' jobs and the names of invalid files](cluster-route-names-other-queues.md)
- [A coordinator without the optimizing compiler exited with a full code cache](code-cache-fills.md)
- [`connect` could protect a copy of the repository](connect-locks-a-copy.md)
- [A control succeeded without an effect](control-succeeds-without-effect.md)
- [A queue that was added again stopped if its first change was pushed directly](core-readded-queue-direct-push-stops-landing.md)
- [Dead workers were called outdated](dead-workers-called-outdated.md)
- [Urgency on a deep stack stalled the coordinator](deep-urgent-stack-stalls.md)
- [A merge that discarded a change but edited its file marked it as landed](discarding-merge-counts-as-landed.md)
- [A queue below its limit refused a submission](early-queue-full.md)
- [The child of an amended parent landed the parent's earlier version (narrowed)](edit-applies-twice.md)
- [A pass that ran nothing made a broken worker trusted](empty-pass-makes-worker-trusted.md)
- [A waiting change showed an estimate of 0 s](estimate-of-zero.md)
- [Cancelled workflows failed a valid change](extern-cancelled-workflow-counts-as-failure.md)
- [An early `failure` freed the slot of a running build](extern-early-failure-status-frees-slot.md)
- [Jenkins' failures counted as lost runs](extern-jenkins-failure-is-no-evidence.md)
- [A change landed before a required job existed](extern-late-job-of-same-name.md)
- [A job that was not required blocked a landing silently](extern-optional-job-blocks-run.md)
- [One push exceeded GitHub's limit of workflow runs](extern-push-exceeds-workflow-limit.md)
- [A second page of check runs stopped all reads](extern-second-page-starves-reads.md)
- [The timeout released runs with a queued job](extern-timeout-ignores-queued-job.md)
- [A pause at a worker's start made `verify` report P3](farm-activity-log-shifted.md)
- [The first fetches of a new farm stopped submissions and landings](farm-clones-saturate-git-server.md)
- [The leader warned of lost pins that were only new](farm-new-pin-taken-for-lost.md)
- [One faulty repository may slow the other queues (open)](faulty-repository-slows-others.md)
- [A merge that only records ancestry could not land](field-ancestry-merge-fails.md)
- [A branch with a cherry-pick of a landing was refused](field-backported-landing-refused.md)
- [The Bazel recipe missed edges through another repository or a `label_flag`](field-bazel-indirect-dependency-missed.md)
- [The Bazel recipe skipped a rule whose name is not ASCII](field-bazel-non-ascii-rule-skipped.md)
- [The Bazel recipe missed visibility](field-bazel-package-group-missed.md)
- [The Bazel recipe missed a toolchain's implementation](field-bazel-toolchain-missed.md)
- [Builds shared the node's network](field-builds-share-ports.md)
- [Common command lines were refused, or failed every build](field-commands-common-idioms.md)
- [An author's resolution of a conflict was refused](field-conflict-resolution-refused.md)
- [The manual's build script and pattern rules](field-documented-script-pattern-rule.md)
- [The Maven recipe missed dependencies of a parent that is no module](field-maven-inherited-dependency-missed.md)
- [An absent module, or a property in `<module>`, crashed the Maven recipe](field-maven-optional-module-crash.md)
- [The Maven recipe did not build a module that a plugin's settings name](field-maven-processor-not-built.md)
- [The Maven recipe missed dependents of an artifact id with a property](field-maven-property-in-artifact-id.md)
- [The npm recipe built a cycle in the wrong order](field-npm-dev-dependency-cycle.md)
- [The npm recipe dropped a `file:` dependency inside a workspace](field-npm-file-dependency-missed.md)
- [The npm recipe ignored the root's dependencies](field-npm-root-dependency-missed.md)
- [The recipes dropped what they did not know](field-npm-root-package-untested.md)
- [A workspace in a submodule was missing from the graph](field-npm-submodule-workspace-missed.md)
- [A pull request landed again without its feature](field-pulls-reland-drops-feature.md)
- [The remedy of a refusal dropped the reverted commit](field-rebase-remedy-drops-commit.md)
- ["Update branch" cost an approval that the host keeps](field-updated-branch-loses-approval.md)
- [The fix of a broken mainline was told to wait](fix-told-to-wait.md)
- [A force-push did not bind every queue of its repository](force-push-binds-only-own-queue.md)
- [force-push-skips-pending-in-other-queue](force-push-skips-pending-in-other-queue.md)
- [A wrong cluster time shifted freeze windows (narrowed)](freeze-shifted-by-clocks.md)
- [A restored replica moved an urgent change at the start of a freeze](freeze-start-diverges-replica.md)
- [A coordinator with a full heap collected garbage without exiting](full-heap-never-exits.md)
- [A pending child undid its parent's revert](git-K10-child-undoes-revert.md)
- [A cluster landed in another cluster's repository](git-K16-other-clusters-repository.md)
- [A message in ISO 8859-1 lost characters](git-K27-message-not-utf8.md)
- [A hook's wording stopped all landing, or failed a valid change](git-K7-hook-wording.md)
- [A branch on a direct push conflicted with the older tip](git-branch-on-direct-push-conflicts.md)
- [Many edits counted as a revert](git-busy-file-fails-stack-child.md)
- [A chain of links from concurrent changes hid a target](git-chained-links-miss-target.md)
- [A new child landed a squashed parent that a force-push had removed](git-child-of-removed-parent.md)
- [A child of a resubmitted change had no parent](git-child-of-resubmitted-change-not-stacked.md)
- [A pending child landed what a force-push had removed](git-child-relands-force-pushed-parent.md)
- [A child landed a reverted parent that other commits had replaced](git-child-relands-replaced-parent.md)
- [An earlier edit counted as a revert](git-continued-branch-counts-as-reverted.md)
- [A continued branch landed a removed commit](git-continued-branch-relands-removed-commit.md)
- [A change that a merge discarded counted as landed](git-discarded-change-counts-as-landed.md)
- [An exact revert of two commits was called inexact](git-exact-revert-of-two-refused.md)
- [A merge commit brought back removed commits](git-force-pushed-commit-returns.md)
- [A rewrite of all history stopped landing](git-history-rewrite-stops-landing.md)
- [Squashed commits of an imported history landed again](git-imported-history-lands-again.md)
- [A change broke the graph only after another, and landed](git-invalid-graph-lands.md)
- [One submitted `jobs.yaml` stopped all landing](git-job-file-stops-landing.md)
- [Two changes that formed a dependency only together landed unbuilt](git-joint-dependency-lands-unbuilt.md)
- [A landing landed again if a force-push removed it before a restore](git-landing-removed-before-restore.md)
- [One large commit message killed every worker](git-large-message-kills-workers.md)
- [A hook's limit on message size stopped the queue after a force-push](git-large-record-stops-queue.md)
- [The hooks of a local remote matched no pattern](git-local-hook-ignores-patterns.md)
- [A merge of the mainline caused a false conflict](git-mainline-merged-into-stack-conflicts.md)
- [A merge of the mainline dropped an edit](git-mainline-merged-into-stack-drops-edit.md)
- [A crash of git stopped all landing](git-merge-crash-stops-landing.md)
- [A branch that merged a revert and its revert was refused](git-merged-reapplication-refused.md)
- [Landed commits of a side branch were not recognized](git-merged-side-branch-lands-again.md)
- [One old branch exhausted the heap of each coordinator](git-old-branch-exhausts-heap.md)
- [A change that a new dependency overtook landed without its new input](git-overtaken-change-lands-without-new-dependency.md)
- [A change whose path lost its owner landed unbuilt](git-path-loses-owner-change-lands-unbuilt.md)
- [A merge by `git pull` counted as a revert](git-pull-merge-counts-as-revert.md)
- [A change landed from a build with reverted content](git-pushed-and-reverted-parent-skips-rebuild.md)
- [A directly pushed child was reported as failed](git-pushed-child-reported-failed.md)
- [After a remote's failover, an accepted change blocked the queue and failed](git-remote-rollback-blocks-queue.md)
- [A remote's failover lost a landing that the queue still confirmed](git-remote-rollback-loses-landing.md)
- [A new branch landed a commit again that a force-push had removed](git-removed-direct-push-lands-again.md)
- [A renamed file landed again](git-renamed-file-lands-again.md)
- [After a restore, a branch lands a commit that a force-push removed](git-restore-relands-removed-landing.md)
- [A hook whose scanner was down failed valid changes](git-scanner-outage-fails-valid-change.md)
- [A child listed a parent whose content it lacked](git-sibling-lists-reverted-parent.md)
- [Behind a buffering proxy, a slow hook failed a valid change](git-slow-hook-never-lands.md)
- [After a force-push, a stack child failed instead of being held](git-stack-child-fails-after-force-push.md)
- [A submission followed another cluster's mainline](git-submission-bypasses-fence-guard.md)
- [After a force-push, a superseding change failed as `merge_conflict`](git-superseding-branch-fails-after-force-push.md)
- [A malformed tag in `targets.yaml` made submissions fail](git-targets-file-tag-crashes.md)
- [Trailers stayed in the body](git-trailers-dropped.md)
- [An error of one change stopped all landing](git-transaction-hook-stops-landing.md)
- [An underscore hid all trailers](git-underscore-trailer-hides-change-id.md)
- [A union entry landed twice](git-union-entry-lands-twice.md)
- [A change with an unknown graph overtook another, which kept its targets](git-unknown-graph-overtakes-change.md)
- [A change that gained an input at its landing lost its order](git-widened-change-loses-its-order.md)
- [A stopped platform blocked changes that did not need it](groups-absent-platform-blocks-members.md)
- [The fix of the mainline was never built behind 200 changes](groups-fix-behind-full-model.md)
- [The fix of a broken mainline never left its probe](groups-fix-shares-its-probe.md)
- [Changes of low priority deadlocked](groups-low-stack-deadlock.md)
- [A build without a prerequisite confirmed one flake](groups-missing-prerequisite-confirms-flake.md)
- [After a restart of the planner, the later change of a conflict won in a burst](groups-order-lost-after-restart.md)
- [Passing probes repeated without end](groups-passing-probes-livelock.md)
- [Under overload, a busy target landed one change per build](groups-serial-on-busy-target.md)
- [Queues with groups stalled in rare seeds](groups-stall-in-rare-seeds.md)
- [Groups that timed out were formed again](groups-timeouts-regroup.md)
- [One flake let a broken mainline fail a valid change](groups-unchecked-target-fails-change.md)
- [Small random workloads stalled for good](groups-unknown-stalls.md)
- [Defective urgent changes were probed without end](groups-urgent-defects-livelock.md)
- [An urgent suspect stopped a queue that formed groups](groups-urgent-suspect-stops-queue.md)
- [Healthy workers were quarantined after an outage](healthy-workers-quarantined.md)
- [The defective changes of a long backlog failed slowly](held-defects-drain-slowly.md)
- [After the removal of its queue, a cancellation said that the change does not exist](history-cancel-after-queue-removal.md)
- [Urgent changes overtook one change more than twice](history-overtaken-more-than-twice.md)
- [A code owner's comment counted as an approval](hosts-code-owner-comment.md)
- [A code owner's approval of an earlier commit counted](hosts-code-owner-old-approval.md)
- [Rereads used up the hourly limit of comments](hosts-comment-budget.md)
- [GitHub's default ruleset setting stopped the queue](hosts-default-ruleset-setting.md)
- [A failed pull request kept its label for minutes on GitHub](hosts-deferred-write-starves.md)
- [`disconnect` reported a refused deletion as done](hosts-disconnect-fence-remains.md)
- [An empty reply removed all branch rules](hosts-empty-rules-reply.md)
- [Nothing was queued on GitHub Enterprise Server, and no problem showed](hosts-enterprise-lacks-run-attempt.md)
- [Jenkins' "already queued" counted as a refusal](hosts-jenkins-303.md)
- [A refused comment kept the label forever](hosts-locked-conversation.md)
- [Pull requests with many checks exhausted the GraphQL limit](hosts-many-checks-rate-limit.md)
- [A label before the last 100 events counted as removed](hosts-old-label-event.md)
- [A release branch that a ruleset protects was deleted](hosts-protected-branch-deleted.md)
- [A repository policy stopped the queue](hosts-repository-policy.md)
- [An invalidated App token was used for 40 minutes](hosts-revoked-app-token.md)
- [A skipped job hid a failed job of the same name](hosts-same-name-jobs.md)
- [Nobody could sign in after a rename](hosts-sign-in-after-rename.md)
- [A failed check of the test merge commit was ignored](hosts-test-merge-check.md)
- [An invalid users file kept a removed token valid](invalid-users-file-keeps-tokens.md)
- [A worker on which one job was broken let a change replace that job](job-repair-passes-on-broken-worker.md)
- [A second fault stops the queue (fixed for five; no safe fix for three)](k11-second-fault.md)
- [A learner stalled after a failed download](k12-learner-stalls.md)
- [A dead worker's slots stayed charged under restarts](k13-slots-stay-charged.md)
- [A deposed leader could push removed commits again](k17-deposed-leader-pushes-again.md)
- [An old id could land twice after a restore](k18-old-id-lands-twice.md)
- [A restore forgot later cancellations](k19-restore-forgets-cancellations.md)
- [A diverged replica served wrong state](k21-diverged-replica-serves.md)
- [A silent remote delayed landing after its return](k24-silent-remote.md)
- [A late pause without a version undoes a later resume (open)](k25-late-pause.md)
- [Flakes fail some valid changes](k28-false-rejections.md)
- [A damaged pack failed a valid change](k29-damaged-pack.md)
- [The limits omitted some memory](k30-limits-omit-memory.md)
- [Submitted code reached the node's local services](k31-sandbox-network.md)
- [Doomed builds were preempted in two rounds](k32-cascade-takes-two-rounds.md)
- [Chains of holds sustained themselves](k33-chains-of-holds.md)
- [Spurious losses](k34-spurious-loss.md)
- [`verify` missed an exceeded budget, and `replay` reported a false duplicate](k35-verify-misses-and-misreports.md)
- [Early stamps, a logged exception and a failed checkpoint](k36-early-stamps-and-checkpoints.md)
- [A branch inside a pending change failed at once](k37-contained-branch-fails.md)
- [A conflict sometimes named the wrong change](k37-wrong-conflict-named.md)
- [A starved cluster is unavailable (open)](k38-starved-cluster.md)
- [Hardly anything landed while the leader isolated a declined change](k6-declined-change-stalls-landing.md)
- [Behind a lagging mirror, a build lacked a tag or failed for an LFS object (open)](lagging-mirror-lacks-tag-or-lfs.md)
- [Groups defeated a build command that uses `HEAD^`](landing-default-groups-skip-members.md)
- [A deleted branch kept its queue's work from ending](landing-deleted-branch-keeps-intent.md)
- [A lost reply and a deleted branch opened a rollback whose remedies failed](landing-deleted-branch-keeps-rollback.md)
- [A dismissed approval landed](landing-dismissed-approval-lands.md)
- [Every submission was refused if a URL or a branch contained "declined"](landing-name-contains-declined.md)
- [`revert` called a change reverted after an amended revert of its revert](landing-partial-reland-cannot-be-reverted.md)
- [A queue that was added again took a rollback for another cluster](landing-readded-queue-misses-rollback.md)
- [A cancelled change's commit stayed on the server after its queue was removed](landing-removed-queue-keeps-pins.md)
- [Resetting a branch on which a change had landed by mistake failed that change elsewhere](landing-reset-of-other-branch-fails-change.md)
- [landing-restore-deleted-branch-stops-all](landing-restore-deleted-branch-stops-all.md)
- [After a restore, the runs of a lost repository exceeded the budget](landing-restore-uncharged-ci-runs.md)
- [A change was confirmed as landed although the mainline never had it](landing-torn-push-reported-landed.md)
- [A stack's child failed instead of being cancelled](landing-withdrawn-stack-child-fails.md)
- [A slow push completed inside a freeze (narrowed)](late-push-lands-in-freeze.md)
- [A leader that could not push kept leading](leader-cannot-push-keeps-leading.md)
- [A burst at the end of an overload bypassed the limit on the planners' memory](limits-burst-after-overload-exhausts-heap.md)
- [Backlogs in 24 queues exhausted the heap](limits-busy-queues-exhaust-heap.md)
- [`cancel --author` failed on a backlog with shared targets, because listing was quadratic](limits-change-list-blocks-all-reads.md)
- [`confirm` after a restore stalled all queues and failed](limits-confirm-stalls-cluster.md)
- [Thousands of failed tests in each running build exhausted a worker's heap](limits-failed-tests-exhaust-worker-heap.md)
- [The model of groups could exceed its memory, or stay empty for one change](limits-group-model-exceeds-memory.md)
- [Wide changes behind changes on `*` exhausted every coordinator's heap](limits-wide-change-after-wildcards-kills-cluster.md)
- [A backlog on `*` that started to form groups stopped the planner of all queues](limits-wildcard-backlog-stalls-planner.md)
- [The Maven recipe skipped tests whose output is in a JAR](maven-test-output-in-jar.md)
- [An author's merge restored a deleted file](merge-restores-deleted-file.md)
- [An invalid users file breaks the client of release 0.4](old-client-fails-on-credentials-problem.md)
- [Old disks went unnoticed if only a further queue had lost requests](old-disks-further-fence-unread.md)
- [One failed check on a failing worker marked the mainline broken](one-check-declares-a-breakage.md)
- [A change that lost every run of a job with one worker](one-worker-job-never-final.md)
- [`submit --wait` never returned after its coordinators were replaced](ops-K2-wait-outlives-coordinators.md)
- [A majority of empty disks lost acknowledged changes](ops-K20-empty-majority.md)
- [The fence named no cluster](ops-K20-two-landers.md)
- [An unreadable users file kept a removed token valid](ops-K8-unreadable-users-file.md)
- [An accepted loss did not pause landing](ops-accepted-loss-lands-cancelled-change.md)
- [`add-coordinator` edited a shared trust file](ops-add-coordinator-edits-shared-trust-file.md)
- [`add-coordinator` chose a removed name](ops-add-coordinator-reuses-removed-name.md)
- [A new coordinator lacked the signing key](ops-added-coordinator-lacks-signing-key.md)
- [A backup deleted the directory `backup`](ops-backup-deletes-earlier-backups.md)
- [A test of a backup closed real pull requests](ops-backup-test-closes-real-pull-request.md)
- [The changelog's check of job commands refused every command](ops-changelog-command-check-fails.md)
- [A problem of the whole cluster did not pass the filter `events`](ops-cluster-problem-misses-event-filter.md)
- [A comment crashed `add-coordinator`](ops-comment-breaks-add-coordinator.md)
- [`connect` accepted another repository than the cluster's](ops-connect-other-repository.md)
- [A control character turned a command into Base64](ops-control-character-replaces-build-command.md)
- [Copying a restored directory again damaged the storage](ops-copy-after-restore-damages-storage.md)
- [A copy of a restored directory stopped a coordinator with a replaced disk](ops-copy-after-restore-stops-cluster.md)
- [After a switch of the default branch, the advised removal was refused](ops-default-branch-switch-to-pattern-queue.md)
- [`disconnect` hid the protection that another directory had set](ops-disconnect-after-restore-keeps-protection.md)
- [`cluster down` stopped nothing if one file was invalid](ops-down-with-invalid-config.md)
- [`budget --dry-run` omitted the changes of removed queues](ops-dry-run-omits-removed-queues.md)
- [`repositories: []` granted the cluster's own repository](ops-empty-repositories-grants-default.md)
- [A start without free inodes hung](ops-full-inodes-hangs-start.md)
- [A further repository's keys had absolute paths](ops-further-repository-key-path-is-absolute.md)
- [`add-coordinator` could not be repeated](ops-interrupted-add-coordinator.md)
- [Some killed operator commands could not be repeated](ops-interrupted-commands.md)
- [An interrupted restore left an empty queue](ops-interrupted-restore-starts-empty-queue.md)
- [Replacing every coordinator of a local cluster left its workers without one](ops-local-replacements-strand-worker.md)
- [A missing `revoked-workers.yaml` admitted revoked workers](ops-missing-revocations-readmit-worker.md)
- [After a move of a further repository, its queue landed on the old URL](ops-moved-further-repository-lands-on-old-url.md)
- [ops-new-cluster-submit-hangs](ops-new-cluster-submit-hangs.md)
- [A briefly unreadable `ca.pem` kept a coordinator out](ops-new-coordinator-never-reached.md)
- [A new queue started with a pause that every queue had ended](ops-new-queue-gets-ended-pause.md)
- [A queue that was added during `pause --all-queues` landed changes](ops-new-queue-ignores-pause-of-all.md)
- [A queue's own freeze window hid its pattern's window of that name](ops-own-window-hides-pattern-window.md)
- [A change landed long after `mergeq pause` had returned](ops-pause-does-not-stop-push.md)
- [A second cluster took the fence of a running one](ops-queue-add-takes-other-clusters-fence.md)
- [A recovery trusted one coordinator's view](ops-recover-beside-live-leader.md)
- [A recovery ignored an added coordinator](ops-recover-discards-added-coordinator.md)
- [A recovery beside a damaged survivor did not pause](ops-recover-ignores-erased-survivor.md)
- [`cluster recover` after a lost majority landed a change twice](ops-recover-lands-change-twice.md)
- [A recovery without a majority did not pause a queue that seemed idle](ops-recover-leaves-idle-queue-unpaused.md)
- [A recovery printed the time of an uncommitted entry](ops-recover-prints-wrong-time.md)
- [A recovery without any log denied the loss](ops-recover-with-new-coordinators-denies-loss.md)
- [Deploying a restored directory again started an epoch](ops-redeployed-restore-starts-epoch.md)
- [`replace-coordinator` stopped a healthy coordinator](ops-removal-stops-other-coordinator.md)
- [A revocation missed a token from the future](ops-remove-worker-misses-later-token.md)
- [Nobody could sign in after the first coordinator was removed](ops-removed-coordinator-breaks-sign-in.md)
- [A repeated recovery denied the loss](ops-repeated-recover-denies-loss.md)
- [A further repository's `public_url` stayed on a removed coordinator](ops-replacement-leaves-further-public-url.md)
- [A restore archived the state that it had just written](ops-restore-archives-restored-state.md)
- [The restoring machine's clock moved the queue's time](ops-restore-clock-moves-queue-time.md)
- [A restore deleted its input](ops-restore-deletes-its-input.md)
- [A child lost its deletion after a restore](ops-restore-drops-child-deletion.md)
- [The procedure after a restore ended a pause of all queues](ops-restore-ends-pause-of-all-queues.md)
- [After a restore, a landed pull request failed as empty](ops-restore-fails-landed-pull-request.md)
- [A restore into a new directory cancelled every pull request](ops-restore-in-new-directory-drops-pull-requests.md)
- [Three edits of files went wrong](ops-restore-keeps-commented-cluster-id.md)
- [After a restore, the remedy for a moved repository was refused](ops-restore-keeps-moved-repository-queue.md)
- [A restore landed a change twice](ops-restore-lands-change-twice.md)
- [The restore procedure landed a commit that its author had replaced](ops-restore-lands-superseded-commit.md)
- [A restored change named the wrong commit](ops-restore-names-wrong-commit.md)
- [One wrong clock made a restore hide lost changes](ops-restore-prints-wrong-time.md)
- [A restored change with a pruned commit blocked the queue](ops-restore-pruned-commit-blocks-queue.md)
- [A pruned commit stopped landing after a restore](ops-restore-pruned-commit-stops-landing.md)
- [After a restore, a branch that merged another queue's branch was refused](ops-restore-refuses-merge-of-other-queue.md)
- [After a restore, a change that a force-push had removed landed again](ops-restore-relands-force-removed-change.md)
- [A restored change landed again what a force-push had removed after a direct push](ops-restore-relands-removed-commits.md)
- [A restored change landed again what had landed under another id](ops-restore-relands-retried-change.md)
- [A repeated submission undid a later change](ops-restore-resubmission-undoes-later-change.md)
- [After a restore, a repeated stack landed its reverted parent again](ops-restore-resubmission-undoes-revert.md)
- [ops-restored-change-cannot-be-cancelled](ops-restored-change-cannot-be-cancelled.md)
- [`revert` said "did not land" of a change whose edits are on the mainline](ops-revert-after-restore-denies-landing.md)
- [In a rolling upgrade, a change landed from a build of another tree](ops-rolling-upgrade-lands-untested-tree.md)
- [An upgraded worker weakened a job](ops-rolling-upgrade-weakens-job.md)
- [A rotation disconnected the users file](ops-rotate-token-drops-users-file.md)
- [Commands rewrote whole configuration files](ops-rotate-token-moves-data-directory.md)
- [A wrong clock at a restore made a later restore land nothing](ops-second-restore-loses-fence.md)
- [A child repeated its parent's function](ops-stack-child-repeats-landed-parent.md)
- [A replaced cluster kept landing in queues that the backup lacked](ops-survivor-lands-in-later-queue.md)
- [A symbolic ref gave one branch a second queue](ops-symbolic-branch-gets-second-queue.md)
- [The lander trusted the targets of the submission](ops-target-command-switch-lands-conflict.md)
- [A restored copy dequeued the real pull requests](ops-test-restore-writes-pull-requests.md)
- [Replacing a worker's token reset its settings](ops-token-replacement-resets-worker.md)
- [An upgrade dropped acknowledged changes](ops-upgrade-drops-stacked-changes.md)
- [The upgrade froze a queue whose freezes were all lifted](ops-upgrade-ends-lift-of-pattern.md)
- [`mergeq workers` crashed on release 0.2](ops-workers-command-crashes-in-upgrade.md)
- [The budget looked like one queue's setting](page-budget-looks-per-queue.md)
- [The page could not narrow a pause](page-cannot-narrow-pause.md)
- [The page forgot a change's queue](page-change-forgets-queue.md)
- [Five details of the page were wrong](page-details.md)
- [The page hid what controls do, and lost its position on a phone](page-navigation.md)
- [The tabs Queue and Statistics of a pattern repeated a refused request](page-pattern-tabs-fail.md)
- [The page refused every session from Gitea](page-refuses-code-host-session.md)
- [The page does not show that a change was reverted (open)](page-revert-leaves-no-trace.md)
- [A freeze hid a pause, and the dialog promised that urgent changes land](page-urgent-pause-in-freeze.md)
- [The page showed four wrong states](page-wrong-states.md)
- [A branch landed without the lines or words that a partial revert had removed](partial-revert-counts-as-edit.md)
- [A paused leader landed an abandoned push after a rollback (narrowed)](paused-leader-lands-abandoned-push.md)
- [A planner that kept throwing stopped its queue silently](planner-exception-is-silent.md)
- [Any private App's commit status satisfied a check that was required of another App](private-app-status-unpinned.md)
- [The progress guard stopped idle platforms](progress-busy-platform-stops-queue.md)
- [The progress guard kept an urgent change behind a slow build](progress-guard-delays-urgent-change.md)
- [`FaultScheduleIT` failed on an overloaded machine](protected-worker-suspected.md)
- [An approval during a slow push hid a revert](pulls-approval-during-push-hides-revert.md)
- [A branch was deleted with a commit that did not land](pulls-branch-deleted-with-new-commit.md)
- [A branch named `mergeq` prevented the fence](pulls-branch-named-mergeq-stops-landing.md)
- [One lost reply left a landed branch forever](pulls-branch-stays-after-lost-reply.md)
- [Gitea's merge button withdrew a queued child when it deleted the branch](pulls-button-deletion-withdraws-child.md)
- [A child landed a line that its parent had removed](pulls-child-lands-line-removed-in-review.md)
- [A stacked child landed before its parent failed](pulls-child-lands-without-parent.md)
- [A pull request that landed as part of another one stayed open](pulls-contained-stays-open.md)
- [A child was not read again after its base branch was deleted](pulls-deleted-base-not-read-again.md)
- [A pull request landed just after its branch was deleted](pulls-deleted-branch-lands-unmerged.md)
- [Dependencies were ignored without Gitea's issue tracker](pulls-dependency-ignored-without-issues.md)
- [`disconnect` undid a later edit of an allowlist](pulls-disconnect-discards-team-edit.md)
- [A parent that was opened empty hid a child's revert](pulls-empty-parent-hides-revert.md)
- [Two failed requests cost a child its approval](pulls-failed-retarget-voids-approval.md)
- [A fork's pull request landed without its LFS objects](pulls-fork-lfs-history-lost.md)
- [A fork's LFS file could never land](pulls-fork-with-lfs-never-lands.md)
- [A writer of issues could queue a pull request](pulls-issue-triager-queues-pull-request.md)
- [A 17th unreadable pull request stopped all landing](pulls-k22-unreadable-stop-landing.md)
- [The approval of an empty diff landed a commit](pulls-k5-empty-approval-lands.md)
- [A right that was revoked on the code host lasted in a session](pulls-k9-revoked-right-stays.md)
- [The late record of a force-push cancelled a change](pulls-late-force-push-record-cancels.md)
- [No build with a Git LFS file started after a rename of the repository](pulls-lfs-after-rename.md)
- [`connect` lifted the merge allowlist silently](pulls-merge-allowlist-ignored.md)
- [A pull request that an administrator merged was cancelled](pulls-merged-by-button-is-cancelled.md)
- [After a change of the merge method, pending pull requests land with the other method's message](pulls-method-switch-keeps-merge-message.md)
- [A cluster that replaced a deleted one could not take its fence](pulls-new-cluster-cannot-take-fence.md)
- [A new revert's pull request showed the status of an earlier one](pulls-new-revert-shows-old-landing.md)
- [One spurious 404 dropped a waiting pull request](pulls-one-404-drops-pull-request.md)
- [Only 30 events were read if Gitea pages by default](pulls-paged-timeline.md)
- [A public comment quoted `host:port` from the log](pulls-public-comment-quotes-log.md)
- [A directly pushed stack child was never completed on Gitea](pulls-pushed-child-retried-forever.md)
- [A renamed branch was deleted while in use](pulls-renamed-branch-deleted-while-used.md)
- [pulls-repeated-revert-reverts-twice](pulls-repeated-revert-reverts-twice.md)
- [A restore cancelled a landed pull request](pulls-restore-cancels-landed-pull-request.md)
- [pulls-revert-denies-contained-landing](pulls-revert-denies-contained-landing.md)
- [Shadow mode attributed a direct push to an updated pull request](pulls-shadow-blames-update-branch.md)
- [Shadow mode took a `git pull` and push for a force-push](pulls-shadow-skips-git-pull-push.md)
- [A pull request landed a revert that its approved diff did not show](pulls-squash-lands-unshown-revert.md)
- [A stacked approval hid a revert](pulls-stacked-approval-hides-revert.md)
- [A queued pull request stayed pending after `disconnect`](pulls-submit-after-disconnect-fails.md)
- [The status of a waiting pull request outlives its label](pulls-waiting-status-outlives-label.md)
- [Each queue of a repository had its own push interval](push-interval-counts-per-queue.md)
- [A new leader ignored `landing.min_push_interval`](push-interval-ends-at-failover.md)
- [A slow stop in one repository delayed the start of all other queues](queue-stops-share-one-chain.md)
- [Wrong answers with several queues](queues-on-a-code-host.md)
- [A cancelled snapshot download stopped a coordinator](raft-cancelled-download-stops-node.md)
- [One wrong clock made a failover take 6 s](raft-clock-skew-slows-failover.md)
- [A damaged small file stopped a coordinator at every start](raft-damaged-identity.md)
- [A coordinator with a full or stalled disk stayed a voter](raft-full-disk-blocks-cluster.md)
- [Damaged history got a valid checksum and spread](raft-history-damage-spreads.md)
- [An isolated follower reported ready](raft-isolated-follower-reports-ready.md)
- [Two link faults left a coordinator ready but useless](raft-link-fault-blocks-snapshot.md)
- [Damage in the Raft log passed for a torn write](raft-log-damage-unreported.md)
- [A change was overtaken three times](raft-overtaken-three-times.md)
- [A leader with a stalled disk kept the leadership](raft-stalled-disk-keeps-leader.md)
- [A leader that no peer could call kept leading](raft-unreachable-leader-keeps-leading.md)
- [A recovery kept discarded cursors valid in two cases](recover-keeps-discarded-cursor.md)
- [Any writer could overwrite the fence of a new release branch](release-branch-unprotected.md)
- [A replica without a fence passed for another repository (narrowed)](replica-without-fence.md)
- [`mergeq tests` omitted a test that passed in its runner's own rerun](rerun-flakes-not-ranked.md)
- [A cancelled pull request confirmed itself after a restore (narrowed)](restore-confirms-cancelled-pull-request.md)
- [`restore` continued without the fence of a further queue](restore-leaves-further-fence.md)
- [A code host that is restored from a backup reuses numbers](restored-code-host.md)
- [A restored container failed as a conflict](restored-container-false-conflict.md)
- [The Bazel recipe never ran a rule with `#` in its name](results-bazel-hash-in-name-skips-rule.md)
- [The Bazel recipe ignored `--build_manual_tests`](results-bazel-manual-tests-unbuilt.md)
- [An edit of a loaded `.scl` file landed without a build of its users](results-bazel-scl-edit-unbuilt.md)
- [A valid change was blamed for a broken test of a `test_suite`](results-bazel-suite-check-runs-nothing.md)
- [A Jest test that changed the working directory failed every build](results-jest-chdir-fails-builds.md)
- [A Jest failure with a circular value defeated its quarantine](results-jest-circular-failure-defeats-quarantine.md)
- [A coverage threshold defeated the quarantine of a Jest test](results-jest-coverage-defeats-quarantine.md)
- [The npm recipe crashed on the results of jest-runner-eslint](results-jest-eslint-runner-fails-builds.md)
- [A quarantined Jest test excused a crash of the run](results-jest-late-crash-excused.md)
- [A masked name defeated a test's quarantine](results-masked-name-defeats-quarantine.md)
- [An edit of a Maven aggregator landed without a build of its modules](results-maven-aggregator-edit-unbuilt.md)
- [Maven's build cache saved a module whose tests had failed](results-maven-cache-keeps-failed-tests.md)
- [The Maven recipe skipped tests whose output another module needs](results-maven-skipped-tests-write-output.md)
- [The Maven recipe skipped the tests of an edited module](results-maven-two-versions-skip-tests.md)
- [The rerun of a quarantine skipped other pytest tests](results-pytest-filter-skips-other-test.md)
- [A quarantined test that always fails showed 0 consecutive failures](results-quarantine-count-resets.md)
- [A quarantine excused another module's test of the same name](results-quarantine-covers-other-module.md)
- [A quarantined failure excused other failures](results-quarantine-excuses-other-failures.md)
- [A flake let a defect skip a step that follows the recipe](results-reuse-skips-later-step.md)
- [A defect needed 24 failed builds if the name of its test varied](results-unstable-name-delays-verdict.md)
- [`explain` named a direct push that never happened](results-widening-blames-direct-push.md)
- [A revert could miss its urgency, and a retry undid `urgent --clear`](revert-misses-urgency.md)
- [A branch on a reverted direct push landed without that content](revert-of-direct-push-unchecked.md)
- [A change could remove a job that examines changes](review-change-removes-own-job.md)
- [A valid container failed after its contained change had landed](review-contained-fix-changes-container.md)
- [Stacked contained changes and their container waited for each other](review-contained-stack-wait-cycle.md)
- [A valid change failed for the crashes that its dependents caused](review-core-dependent-kills-valid-dependency.md)
- [`exit` with an operand that is no number passed the build](review-exit-without-number-passes.md)
- [A check with added dependencies timed out, and a defective change stayed held](review-extended-check-holds-defect.md)
- [Two contained branches blocked the successor of their container](review-git-contained-branches-block-fix.md)
- [A dependency that a file of a third target enabled landed unbuilt](review-git-enabling-edit-lands-unbuilt.md)
- [A removed change whose id has a space landed again after a restore](review-git-id-with-space-relands-removed-change.md)
- [A hook that limits message lines stopped the queue after a force-push](review-git-line-limit-stops-queue.md)
- [A branch failed after an accidental push, its landing and a revert](review-git-reland-after-accidental-push.md)
- [A scanner that skips a file type failed a valid change in its outage](review-git-scanner-exemption-fails-valid-change.md)
- [The update of an imported subtree was refused](review-git-subtree-update-refused.md)
- [Defects that a second reading of groups and of the team's CI found](review-groups-and-team-ci.md)
- [A Maven aggregator failed partial builds](review-maven-aggregator-needs-all-modules.md)
- [Independent Maven modules all conflicted](review-maven-all-modules-conflict.md)
- [A Surefire pattern made all Maven modules conflict](review-maven-test-pattern-joins-all-modules.md)
- [The hold of a contained branch broke the client of release 0.4](review-old-client-fails-on-contained-hold.md)
- [A pending dependency made a healthy target count as broken](review-pending-edge-breaks-healthy-target.md)
- [A brief fault of the remote ended a hotfix's urgency](review-requeue-drops-urgency.md)
- [A contained pull request showed as landed after its revert](review-reverted-contained-shows-landed.md)
- [A negated `grep` passed despite a match](review-shell-hides-match.md)
- [A command's own `pipefail` or `PIPESTATUS` hid a failure, or failed every build](review-shell-pipefail-regressions.md)
- [A stalled upload was never closed](review-stalled-upload-never-closed.md)
- [A submodule whose server has no default branch counted as an outage](review-submodule-without-default-branch-stalls.md)
- [A reference to an unknown issue blocked a pull request](review-unknown-issue-number-blocks-pull-request.md)
- [Steady direct pushes kept a hold after a force-push from being retried](rewrite-hold-awaits-other-pushes.md)
- [A pull request without a queue hid the landing of its head](shared-head-shares-status.md)
- [`xargs -I% grep` and `eval` of a function with a hyphen failed every build](shell-rare-idioms-fail.md)
- [A short outage of one target fails a valid change (open)](short-outage-fails-valid-change.md)
- [Signing in needed the first coordinator](sign-in-needs-first-coordinator.md)
- [A sign-out failed during an election](sign-out-fails-during-election.md)
- [Signed-out sessions worked again after a recovery](signouts-lost-in-recovery.md)
- [A long slowdown fails a valid change whose build has never fit into the timeout (open)](slowdown-fails-unbuilt-change.md)
- [A deposed leader's abandonment hides a rollback of the git server](stale-abandonment-hides-rollback.md)
- [One user's stalled uploads blocked all writes](stalled-bodies-hold-write-permits.md)
- [Commands and lander steps read the whole backlog on the state thread](state-thread-scans-backlog.md)
- [`statistics --since` timed out on a large history](statistics-time-out.md)
- [The limit of open files stopped a coordinator](storage-file-limit-stops-coordinator.md)
- [A recovery of an idle queue advised a restore](storage-idle-recover-advises-restore.md)
- [A submodule read another repository by its former name (narrowed)](submodule-former-name.md)
- [Leftovers in the checkout of a target command](target-checkout-leftovers.md)
- [A target command that wraps a recipe was skipped when its own inputs changed](target-wrapper-inputs-stale.md)
- [The test of a backup acted on production (narrowed)](test-restore-acts-on-production.md)
- [A queue could be added before its coordinator had the connection](unconnected-queue-takes-branches.md)
- [Secrets in uploaded test reports reached every reader of the queue](uploaded-reports-unmasked.md)
- [A contained branch that became urgent just before `resume` lost to its container](urgent-contained-loses-at-resume.md)
- [A hold made a change older than its prerequisite](verdict-batch-prerequisite-order-lost.md)
- [A check of many targets timed out forever](verdict-check-union-times-out.md)
- [Repeated checks of one job kept a change from its verdict](verdict-checks-of-one-job-starve-another.md)
- [The fix of the mainline was never built while a held change contained it](verdict-contained-fix-never-lands.md)
- [A valid change failed while its prerequisite was held as contained](verdict-contained-prerequisite-ignored.md)
- [A resubmitted container and the child of its contained change waited for each other](verdict-container-waits-for-contained-child.md)
- [A declined fix was held forever](verdict-declined-fix-held-forever.md)
- [Defective changes waited for a rewrite conflict](verdict-defect-waits-for-rewrite-conflict.md)
- [Defective changes caused one outage after another](verdict-defects-cause-false-outages.md)
- [Under steady overload, defective changes were held again and again](verdict-defects-cycle-through-holds.md)
- [A dependency's merge conflict stalled a change](verdict-dependency-merge-failure-stalls.md)
- [Pushes to another target kept the fix of the mainline from landing](verdict-direct-pushes-block-fix.md)
- [A valid change failed for a target outside its own](verdict-diverged-build-fails-valid-change.md)
- [The check of an earlier push released the changes that a force-push held](verdict-earlier-check-releases-rewrite-holds.md)
- [A change that lost its builds early was rebuilt forever](verdict-fast-losses-never-fail.md)
- [A harmless push held the fix of a broken mainline](verdict-fix-held-after-harmless-push.md)
- [A restart of the workers held the fix](verdict-fix-held-after-worker-restart.md)
- [One bad worker held the fix](verdict-fix-held-by-one-bad-worker.md)
- [A fix stayed held after the target that failed it was repaired](verdict-fix-stays-held-after-other-fix.md)
- [A timeout of `*` kept the whole mainline broken](verdict-full-build-timeout-breaks-all-targets.md)
- [One timeout left the mainline unverified](verdict-full-check-timeout-stays-unverified.md)
- [A change that hangs got no verdict in the git fault test](verdict-hang-gets-no-verdict-under-faults.md)
- [A mainline that hung was broken only after many timeouts](verdict-hang-needs-many-timeouts.md)
- [A change that hung was held for 24 hours on a healthy mainline](verdict-hang-taken-for-slowdown.md)
- [A held change delayed other verdicts until the repair](verdict-held-change-delays-verdicts.md)
- [A change that arrived without workers landed on one pass](verdict-idle-queue-lands-on-one-pass.md)
- [A hold let the later of two conflicting changes win](verdict-k1-hold-reverses-conflict.md)
- [Lost builds on the only worker never failed a change](verdict-k3-lost-builds-on-one-worker.md)
- [A change failed while its prerequisite was held for the mainline](verdict-k4-prerequisite-held-for-mainline.md)
- [A worker that lost every build was not quarantined](verdict-losing-worker-never-quarantined.md)
- [One change that lost its builds stopped a queue with one slot](verdict-lost-builds-starve-budget-of-one.md)
- [A lower budget cancelled builds](verdict-lower-budget-cancels-builds.md)
- [A check that moved made its first worker trusted](verdict-moved-check-trusts-bad-worker.md)
- [A change that added a dependency failed while its prerequisite was pending](verdict-new-dependency-fails-valid-change.md)
- [A change that added a target failed in an outage](verdict-new-target-check-is-empty.md)
- [An outage or a resubmitted container let the later of two conflicting changes win](verdict-outage-reverses-conflict.md)
- [A switch to best-first stranded a change](verdict-policy-switch-strands-change.md)
- [Builds kept the parent of a child that was pushed without it](verdict-pushed-child-leaves-parent-in-builds.md)
- [Every recovery check ran on a bad worker](verdict-recovery-checks-stick-to-bad-worker.md)
- [A failure without a prerequisite counted after it landed](verdict-refuted-failure-confirms-verdict.md)
- [A restart let a suspect be held three more times](verdict-restart-resets-hold-count.md)
- [A retry overtook an earlier held change](verdict-retry-overtakes-held-change.md)
- [With one `rewrite_conflict` hold, each landing discarded all builds](verdict-rewrite-conflict-discards-passes.md)
- [A short outage failed a change whose builds were running](verdict-short-outage-fails-running-builds.md)
- [A valid change failed for a timeout that the mainline had too](verdict-split-check-fails-valid-change.md)
- [A suspect's hold outlasted its former dependencies](verdict-suspect-waits-for-urgent-changes.md)
- [Each failed check released the changes on a target that it did not name](verdict-unnamed-broken-target-releases-changes.md)
- [Broken workers failed a valid change after a drain](verdict-untested-worker-confirms-failure.md)
- [An urgent change failed to merge without a change that it overtook](verdict-urgent-merge-conflict-fails.md)
- [Tests of quarantined workers took the only slot](verdict-worker-tests-starve-budget-of-one.md)
- [The statistics understated the wait for slots](wait-for-budget-understated.md)
- [Passes outlived a change of the workers' command](worker-command-change-keeps-passes.md)
- [A worker's crash stopped the speculation of a change](worker-crash-stops-speculation.md)
- [Messages for a non-breaking space and a merge key did not name the cause](yaml-messages.md)
- [An update of time zone data ended `freeze lift`](zone-update-ends-lift.md)
