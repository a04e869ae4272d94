# Every change of releases 0.2 to 0.5

The [changelog](../CHANGELOG.md) has the upgrade steps and what users notice. These are the complete lists.

## 0.5.0

Landed content:

- A change lands exactly its own diff, which is fixed at its submission. Renames, union merges, later edits and restores no longer make a landed parent
  land again. Each landed commit lists its commits in trailers. A branch whose diff the history does not determine is refused, with the remedy.
- A pending stack child no longer undoes its parent's revert. It fails, and lands both when it is submitted again. After a force-push, no pending change restores the removed commits, and a new branch that contains them is refused.
- A branch is refused if it contains a reverted commit that has partly landed again as other commits. A stack child that no longer merges after a force-push is held, and a superseding change lands its own diff.
- After a restore, a change does not land again if its commits have since landed under any id and were reverted or removed, or were pushed directly and removed. A repeated branch does not undo a later revert, and a change whose commit was pruned fails at once.
- A branch at an earlier commit of a pending change is held. It fails as `empty_diff` if that change lands, and is built otherwise. While that change is held, the branch is retried if it may be the fix or a prerequisite.
- A branch that left the mainline over 500,000 commits ago is refused. No old branch exhausts a coordinator's heap.
- Every copy of a branch submission gets the same answer, also after a cancellation. A submission after a push is never acknowledged for the earlier commit.
- Each landing is checked against the current target graph. With a target command, each push waits for one run of it. A change that a new dependency overtakes is built again on all targets. One that gains a dependency only together with another change is built again in its position, if its build lacked an edit of it.
- `mergeq pause` abandons a running push, and `min_push_interval` holds across a change of leader.
- An error of one change fails or delays only that change and its stack. A hook that cannot examine any file fails no change, and the hooks of a local remote can match paths by patterns. The repair of an invalid `jobs.yaml`, or of a job that never passes, can land.

Builds:

- Builds share neither ports nor copied caches. The sandbox hides every cluster's, node's and CI job's directory, and a build cannot edit its running command.
- Commands hide no failure in background jobs, substitutions, traps, `sh -c` or `exit 0 1`, and keep their own `pipefail` and `PIPESTATUS`. They start with no blocked signal. A last statement such as `[ -f x.sh ] && sh x.sh` passes if the file is absent.
- The recipes find inherited, indirect, toolchain and visibility dependencies, paths and coordinates in properties, paths with wildcards, loaded files, and modules that a remote artifact uses. They widen the graph where they cannot resolve an edge, and ignore options for `query` in `.bazelrc`.
- An outage of a submodule or LFS server fails no change. Checkouts keep no files in gitlinks, ACLs or stale tags of submodules. Workers read the mainline's `.lfsconfig`, and a moved submodule keeps its nested ones. A mainline that pins a pruned submodule commit can be repaired.
- A check of the mainline keeps a project's own `GOFLAGS`, `GODEBUG` and `MAVEN_OPTS`. An added variable no longer renames a failed target, and a very wide change no longer stops a worker.
- A CI job ends if nothing passes within its idle timeout after a failed check. The failures of CI jobs that have passed no build fail a change only after five.
- Idle CI jobs take waiting builds, a second worker with the same name is refused, and a dead worker's slots return under repeated restarts of the leader.

Verdicts:

- A change that is held for a broken mainline is built again after a backoff, so a fix is not held for good. A change that failed in two required jobs no longer stays pending. A check that times out is split, and checks rotate through the workers.
- A mainline whose builds hang is `broken` after two timeouts. Regular direct pushes do not keep its fix from landing, and the check of an earlier push releases no change that a force-push held.
- A change that adds a dependency or a target no longer fails for an earlier change that its build lacked, or for a broken dependency.
- A change whose builds are always lost fails as `builds_lost`, with any number of workers. One that a force-push left as `rewrite_conflict` fails after 24 hours.
- A change no longer fails for a dependency's merge conflict, on workers that never passed a build, for one short outage, or while an earlier change that it may need is held or overtaken.
- A failure that another worker repeats no longer counts toward a quarantine.
- A suspect is held only after a failure of its own, so lost builds no longer reverse a conflict. A lower budget cancels no build.
- A held change that passes its retry lands only if a check shows that it is the fix, and otherwise returns in its order. During a slowdown, a change whose build once fit into the timeout is held for up to 24 hours instead of failing.
- `explain`, the page and comments say that a change *probably* conflicts with another. `mergeq verify` counts the running builds of a busy cluster.
- Inherited targets count toward `limits.max_targets_per_change`, and a batch may inherit at most 1,000,000.

Stored data and credentials:

- Damage in the history or the Raft log is repaired or refused. A majority of erased disks waits for the operator, and a restored cluster never starts empty.
- A coordinator stops on a full disk or an `Error` of any thread. One with a stalled disk, or that no peer can call, gives up the leadership. `/readyz` fails on a node that serves no read.
- Five coordinators keep working if one restarts while two are dead. A restarted coordinator serves only once a majority has the same state, and a learner's catch-up no longer stalls.
- The limits on pending changes hold for concurrent submissions, and count builds and branches. A large request causes no election.
- The fence names its cluster, so a restored or recovered cluster excludes its predecessor. Until then, it answers cancellations with status 503. A restored cluster's id starts with `restored-`.
- An interrupted `cluster init`, `cluster up`, `add-user`, `connect` or `disconnect` can be repeated. A restored directory can be copied again at any time, and accepting a loss by deleting `raft/recovering` pauses landing.
- Commands edit only the fields that they change, and delete no directory that they did not create. `add-worker` keeps an existing worker's settings, and `add-coordinator` copies subdirectories. `cluster recover` is refused while a lost coordinator answers, counts empty and damaged disks as lost, and reports the same loss when it is repeated.
- Sign-outs are replicated, and a restore ends every session. While the users or the revoked workers cannot be read, or their file has disappeared, their tokens get status 503, and a problem is reported. A coordinator that has read revocations does not start without their file.

Code hosts:

- An approval counts only if its diff showed all that lands. A stacked child lands only after its parent, and is withdrawn if its base becomes protected.
- A rule needs positive evidence from the latest commit: code owners, jobs of the same name, checks of the test merge commit, dependencies, and the right to write code.
- A right that is revoked on the host ends within 30 s. While the host is down, its sessions get status 503.
- On GitHub, a private App's check counts only if that App is the required one. On Gitea, a pull request that qualifies right after a push waits up to 15 s for the host's record of it.
- On Gitea, a site administrator can queue, a closed dependency in an unreadable repository does not block, a new review request does not lift a request for changes, and `${ClosingIssues}` names only issues that Gitea would close.
- A pull request that lands as part of another one shows as merged, and a squashed one that is reopened after a revert lands again. A queued child keeps its approval when its parent's branch is deleted.
- A pull request stays open while its code host lacks the landed commit. A restored cluster without a connection keeps its pull requests until `mergeq resume`.
- The public URL moves off a removed coordinator. Shadow mode no longer blames a fast-forwarded or squashed pull request for an earlier merge.
- A branch is deleted only at the landed commit, and only if it is unprotected and unused.
- On GitHub, default ruleset settings and repository policies no longer stop the queue, and an invalidated token is renewed. Under a backlog, the pull request that has waited longest is updated first.
- A fork's Git LFS objects are copied to the repository, and are found after a rename of the repository. Public comments name only files of the tree.
- A pull request that is merged, squashed or rebased by the host's button, or landed before a restore, counts as landed. `connect` protects branches last, and `disconnect` cancels queued pull requests at once.

Clients:

- `submit --wait` and `events --follow` follow replaced coordinators. A command whose output cannot be written exits with status 2.
- A paged list has each pending change once, whatever moves. Slow clients hold bounded memory, and delay neither others nor the probes.
- The id `(mainline)` is accepted. `mergeq logs` says when a log is incomplete. The log of a build with jobs is that of the job that decided it.

## 0.4.0

- `.mergeq/jobs.yaml` can require several jobs per build, each on workers with its labels.
- Shadow mode builds what a team merges and reports what the queue would have done, without writing to the code host.
  `mergeq disconnect` undoes `mergeq connect`.
- `cluster rotate-token` and `connect` replace secrets without stopping all coordinators.
- A stopped CI system, a revoked worker token, a failing code host and an invalid target graph are reported as
  problems, each with a metric and an alert.
- During an outage, an explanation names the outage and predicts neither a failure nor a time. The page shows why a worker is quarantined.
- The targets file and the recipes can ignore paths.
- `statistics` has `--since` and `--until`, and shows waiting time by cause, cost by target, the paths that make changes affect all targets, and the time of mainline checks.
- A pull request's status is updated within seconds, and ends on a withdrawn commit. A failure comment has the conflicting pull request and the failing lines.
- The label `mergeq-urgent`, which `mergeq connect` creates, makes a pull request urgent. Urgency survives a push.
- The author of a pull request may cancel it. A failed sign-in shows a page with a way back.
- Builds that arrive together at a worker share their fetches. A coordinator's heap grows to 1 GiB instead of 768 MiB before it is collected.
- An overloaded cluster answers `queue_full` before it reaches `limits.max_pending_changes`, while its planner is over 1 s behind.
- The planner finds the cause of a failure sooner, which lowers p99 latency on days with many kinds of failure. It
  holds a suspect that delays other changes.
- A defect that fails half of the builds no longer lands more often on an idle queue than without a queue.
- On Gitea, the queue reads a pull request when it has changed, instead of on a timer.
- An approval of a stacked pull request no longer lands commits that its diff omitted. Children are retargeted when their parent lands.
- On Gitea, an approval is dismissed if its webhook shows that the base equalled the head. A new leader reads fewer pull requests.
- With 100 tags or more, a build lists them only after they have changed, or after a direct push.
- On Gitea, an open dependency blocks a pull request, and a member of a reading team cannot queue one.
- The head branch is deleted after landing if the repository is set to do so. Renamed branches and repositories keep working.
- On GitHub, private Apps, commit statuses of Apps, replaced check runs, labels from bots, native stacks and secondary rate limits no longer block landing.
- A restarted coordinator no longer reaches another verdict than its peers.
- mergeq recognizes an outage that has ended before its builds fail, or that fails only some builds.
- A defective change no longer blocks the fix of a mainline that a push broke. A change that fails after a direct push is no longer held as
  `mainline_unverified`. A check of all targets breaks only those that it names.
- The number of failures that quarantines a worker follows the failure rate of the healthy workers.
- One flake no longer quarantines a worker, and an urgent change that fails during a push no longer stops funding.
- A queue whose changes seldom fail runs fewer checks of the mainline.
- A change that makes the target graph invalid fails, with the new reason `invalid_target_graph`.
- A build no longer lands its change after an urgent change has reordered the dependencies in its tree.
- A stacked change lands its parent's content again if that is reverted while the change is pending.
- A hook that declines one change no longer stops all landing when its message resembles an outage, or when it also declines empty commits.
- A build or target command no longer sees what unlanded code wrote, apart from its own dependencies. Caches stay warm from landed code.
- A check of the mainline ignores the cached test results of Bazel, Make and Maven. The Bazel recipe reports failed targets.
- A failed build can name the locations of its errors, which mergeq turns into hints. The recipes do so.
- `workload import` can use a repository's target graph, and the profiles `mixed` and `late-outage` are built in.
- Signing in through the code host works from every coordinator's page. A users or revocations file that was unreadable is loaded once its permissions are repaired.
- The coordinator's systemd unit no longer signals git commands, or stops when a target command runs out of memory.
- Signing out revokes the session. Values of `--sandbox-env` are masked in logs, and only a build's own worker can store its log.
- A CI job checks its sandbox before it claims its ticket, and loses no build at its maximum age. Builds move to working slots while the CI system fails.
- A checkout survives a restart of its worker or job. Builds with many dependencies start sooner, and the leader no longer lists all refs.
- A coordinator serves 1,000 followers of a log.
- `cluster recover` reuses no build id and keeps the budget: it ends every session, and funds nothing until the old leases have ended. It needs
  0.4 on every remaining coordinator.
- A returning or added coordinator no longer stays a learner on an idle queue. A stopping coordinator closes its connections instead of answering with an error.
- A change of the coordinators that would store requests on too few disks is refused.
- A faulty link between coordinators no longer demotes one, or blocks its restart.

## 0.3.0

### Added

- Pull requests on Gitea and GitHub land by label, including forks and stacks. `mergeq connect`
  configures the repository, and engineers can sign in through the code host or with `mergeq login`.
- Builds can run in the jobs of a CI system, with recipes for Buildbot,
  GitHub Actions, Buildkite and Jenkins. Maven modules and npm workspaces have target recipes.
- mergeq detects failing workers, outages and a mainline that breaks without a push, and no longer blames
  changes for them. Exit status 75 reports an infrastructure error.
- `mergeq urgent` moves a change ahead of the others, and `mergeq pause --allow-urgent` lets only urgent changes land.
- `mergeq cluster add-coordinator`, `remove-coordinator`, `replace-coordinator` and `recover` change a cluster's members.
- Each worker has its own revocable token, which can report only its own builds.
- `mergeq logs --follow` and the web page show the log of a running build.
- `repository.landing` selects merge commits, the committer, SSH signing and a minimum interval between pushes.
- `submit --expected-commit` submits a branch only at a given commit.
- A build's checkout has tags, submodules, Git LFS files and real commit dates.
- Changes name their `submitter`, and a failed change names the changes that it may conflict with.
- The web page has shareable filters, lost workers and a phone layout. Search covers branches, submitters and the targets of final changes.
- `build.max_reads_per_second` limits a worker's fetches, and `mergeq connect github` sets it.
- The archive has Prometheus alert rules, and `/metrics` covers planning, outages and quarantined workers.
- Workloads can have incidents, intermittent defects and controls. Ten profiles model a monorepo, and `workload import` can create stacks.

### Changed

- Simulated p99 latency fell from 101 to 60 minutes in a flaky hour, from 201 to 71 after incidents, and from 112 to 87 with frequent
  edits of the repository root. It rose from 51 to 53 on `peak`, and by 7 to 8% on `bot-waves`, `opaque` and `low-budget`.
- The planner's time and memory follow the budget, so thousands of changes on one target no longer stall it.
- A change whose builds fail intermittently needs further passes, or fails.
- A defective change can take longer to fail, because it waits for a check of the mainline and for builds that still test other changes.
- A lightly loaded queue uses more of its idle slots: 91 build minutes per change at 300 changes an hour, up from about 75.

### Fixed

- A change that comes to modify paths outside its targets, as after a revert, is built on all targets before it lands. Symbolic links
  count as dependencies, and a target path such as `docs/{a,b}.md` is an error.
- A failure on an early line or inside a pipeline of the build command fails the build.
- Merges follow `.gitattributes`, and a branch whose landed commits were reverted lands them again.
- A pending change whose commit is pushed directly is marked landed, and its stack continues.
- A landed commit keeps the trailers of all squashed commits, and names its submitter in `Mergeq-Submitter`.
- A remote without atomic pushes is refused at the start. A hook that quotes a commit's text is no longer taken for an outage.
- The Bazel recipe skips only targets that are tagged exactly `manual`, and passes targets that are incompatible with the platform.
- A dead coordinator no longer blocks the restart of another. One with an empty or older disk never votes before it has caught up.
- Replicas compare digests of their state, and a rules version keeps them in agreement during an upgrade.
- Replication to a coordinator resumes after a failed snapshot download.
- After a long outage, a worker no longer loses the first builds of its new session.
- Explanations blame the budget only while no slot is free, and warn of a failure only with evidence.
- Thousands of open pages and waiting clients no longer make submissions fail.
- Memory no longer grows quadratically when pending changes share a target.

## 0.2.0

Stored format versions are unchanged. With a repository, pause the queue during a rolling upgrade, and first wait until
`mergeq status` shows `0 landing`.

- A coordinator stops with an error if `repository.url` was removed, or added to a cluster with simulated changes. Nothing
  lands on a remote that is another repository.
- `limits.max_request_bytes` is capped at 32 MiB. A request that does not fit in a log entry gets `request_too_large`, and no
  longer fails other requests.
- A build with many large dependencies no longer breaks its worker's connection.
- The certificates of `cluster init` pass strict verification, and one `ca.pem` can hold several generated authorities, so a
  coordinator can move to another host name. Existing certificates keep working.
- The archive includes `recipes`, and its files belong to root. If root unpacked an earlier archive, run `chown -R root:` on it.
- `mergeq help COMMAND` shows a command's help. A worker logs why it cannot connect.
- `cluster add-user` and `remove-user` edit the file that `credentials.users_file` names. If you changed that setting, repeat
  each earlier `remove-user`: it left the token valid.
- `mergeq verify` finds the workers' logs beside `--config` or `MERGEQ_CONFIG`, skips their checkouts, and no longer reports
  the builds that a restore discarded as violations.
- The API refuses a query parameter with an invalid escape sequence, which it used to ignore. Status 405 has an `Allow` header.
- Clients keep the path of a URL in `urls`, as a reverse proxy needs. Remove any path that is not such a prefix.
- `submit --wait` and `events --follow` outlast an outage in which one coordinator reports an internal error.
- Nodes repair damaged git mirrors and checkouts themselves.
- A hook that blocks the whole mainline no longer fails changes, and remotes without git protocol 2 work.
- A password or token in `repository.url` no longer appears in errors or on git's command line. Replace one that others could
  read there. An entry for the host in `~/.netrc` is now tried first, so remove one for another account. A malformed HTTP URL is
  refused: percent-encode spaces and `/?#@` in credentials.
- The first submission waits for the repository's clone, and a submission ends with the remote's error if that fails slowly.
- Pending changes are limited to half the heap (`queue_full`), and large request bodies in flight to 64 MiB (`overloaded`).
  Large final changes no longer exhaust the heap.
- `mergeq explain` says when builds are too large to send. The leader and `mergeq workers` warn of workers that share a name.
- A follower on a slow link catches up from a large snapshot, and deletes it once it has a newer one. A cluster that is short of
  processor time loses its leader less often.
- Frequent restarts no longer replay an ever longer log.
- After a restart, a wrong wall clock no longer makes the leader stamp events early, or a coordinator miscount metrics.
- Acknowledgements, landings, branch submission, merges, pushes and planning are faster. Coordinators use the Shenandoah
  collector where the JDK has it, and need about 400 MiB more memory under load.
- A reused checkout follows changes to `.gitattributes`, and keeps no nested `.git` or read-only directory of an earlier build.
  Either could change a build's result.
- The worker's systemd unit no longer signals builds, or stops the worker when one runs out of memory. Run
  `systemctl daemon-reload`.
- A silent HTTP or SSH remote delays landing by about 20 s, instead of up to 10 minutes.
- Elections no longer keep a dead worker's slots charged, and a leader that still replays its log yields to a ready coordinator.
- A backlog drains from its front. The workload profile `backlog` is new.
- The verdict of a change that was found on the mainline, as after a restore, names no build, and its event has `b0`. It could
  name a build whose assumptions had not held. Programs must accept a landed verdict without a build.
- A branch can no longer land under an id that is already on the mainline, as was possible after a restore. Such a submission gets
  `conflicting_content`, so a new cluster on an old repository needs new ids.
- Without git protocol 2, a commit that the remote lacks counts as a lost build, and is no longer fetched forever.
- The `empty_diff` verdict of a parent that is submitted after its child names that change and the remedy.
- All 20,000 documented long polls can wait for events.
- The land latency histogram has buckets below one minute. Options complete in Zsh. A build's result starts on a new line of its log.
- Lists by target, and submissions of branches with many merge bases, are faster.
