# Auditing the promises

`mergeq verify` and the fault simulation were written beside the code that they check, and can share its blind spots. The
audit's author, a model that wrote none of mergeq, listed the promises from the documents and the OpenAPI description, and wrote
`audit/` before reading the implementation. The source was read afterwards, to classify each finding.

## What is promised

`audit/checks/promises.py` names the properties that are checked. This table lists the promises by source, as of the second
audit; the [third](#third-audit) covers more.

| Source | Exercised | Not exercised by this audit |
| --- | --- | --- |
| P1 | Acknowledged changes survive; one acceptance and one final state; one commit on the remote | Power loss: SIGKILL keeps the page cache, so a missing `fsync` goes unnoticed |
| P2 | The landing rule on the log, on the workers' trees, and on the files that the build command saw; no defect lands; a linear mainline | |
| P3 | The ledger, the activity logs and real process lifetimes, also while the budget falls | Clock drift; default lease timings |
| P4 | No definite response, commit, build start or push, with a majority paused or killed | Network partitions and message loss |
| P5 | Cancellation in the refuting transition; release within 2 s of the stop outside faults | That the next planning round uses the slot |
| P6 | One release, one start, the funded session, no duplicate path | A crash at a chosen step of dispatch: kills are at random times |
| http-api, cli | Linearizable reads across changes and coordinators; counts; list order, filters and paging; batches; idempotence; cancellation races; retry hints; the exit status of `submit --wait` | Size limits, `queue_full`, `cursor_expired`, `replay` |
| controls | Budget, pause and drain apply once and in order across retries, and have their effect | Urgency, `stale_control` |
| storage, monitoring | The same gapless events on every coordinator, by long poll and by resumed stream | Retention, format versions, metrics, the web page |
| replication, recovery | Restart of one, two or all; an empty disk; an older disk whose node restarts with only a lagging peer; damaged git mirrors, with and without a restart | 1 or 5 coordinators, damaged or full disks, replacement while the old process runs, backup and restore |
| architecture, workers | Killed, terminated and paused workers, also past the lease | The timing table; that a short quorum loss loses no build; log rotation |
| builds | No process, a daemon included, outlives its build or lease; results follow exit statuses; no token in the environment; a served log is the build's | Timeouts, `builds_lost`, a killed watchdog, log truncation, retention and availability |
| landing | Exactly once with the leader killed or paused during a push; direct pushes are kept and force new builds; holds; no innocent change fails for a broken mainline, an outage or a hook; conflicts; each commit's paths | Force-pushes, a hook that reports an outage, authors and messages |
| git, targets | Stacks, supersession, resubmission of a deleted branch, pins, the targets of edited paths | Target dependencies, graph edits, `*`, target commands, Bazel |
| deployment, configuration | `cluster up`, `add-user`, foreground nodes; a submitter's and a worker's token are refused | TLS, several machines, configuration errors |
| simulation, workloads | | All of it, and every speed figure |

## Findings

No run lost a change, landed a wrong one, exceeded the budget or served a stale change state.

| Observation | At fault | Resolution |
| --- | --- | --- |
| A final change showed builds as `cancelling` forever, 262 of 2,028 in one run. The history stores builds as they were at the verdict | System | The response now consults the slot ledger and says `finished`; `ReadRoutesTest` covers it. Such a build's result and finish time are still only in the event log |
| One of 5,747 reads was a list page that showed a change as pending and a later verdict as final. Pending and final changes were read at different instants | System | The history query now ends at the length that it had when the pending changes were read; `ReadRoutesTest` covers it |
| Pins remained 45 s after the queue emptied. They belonged to interrupted submissions, and expire after 14 minutes | Document | `docs/operators/git.md` says so. The check now requires a created and deleted pin per change; it does not wait for the expiry |
| 18 of 155 failed changes had one failed build of their own. The second failure may be a dependent's, which no page said | Checker and document | The check requires two failed builds that include the change, both before the verdict, and still requires a real defect. `docs/operators/builds.md` has the rule |
| No page said that lost builds can fail a change, or that a mainline check has the head `(mainline)` | Document | Added to `docs/operators/builds.md` and `docs/operators/workers.md` |
| 105 of 482 builds seemed to run about 0.1 s past their slot's release. The queue's clock was 0.11 to 0.15 s behind the wall clock until the next election; nothing promises that they agree | Checker | The release time is now when a client first received the event, from one long poll per coordinator. The tolerance fell from 100 ms to 20 ms |
| With seed 2, 6 of 128 slots returned about 12 s late before any injected fault. The leader lost its quorum four times in 12 s, and the load average was 117 on 32 cores 80 s later | Environment: P5 assumes a quorum | The check is unchanged. A cluster that is starved of CPU at start is unavailable for tens of seconds |
| With seed 1 at a load average of 90 to 155, 21 of 60 refunds took over 2 s while the cluster went through four terms in 12 s. In git mode one fault's restarts took 113 s, and the run aborted when a submission had no definite response for 120 s, so its record was not checked | Environment, as above | The limits are unchanged. Whether a longer `election_timeout` keeps a starved cluster available was not measured |
| A paused worker exited with status 129 when the shell that had started the audit ended | Driver: an orphaned process group with a stopped member gets SIGHUP | Nodes start in their own sessions |

## Review of two changes to `fault-test` and `verify`

- `1949978` replaced a fixed drain time with a progress timeout. The old limit was wrong, because the backlog grows with the
  run. The new one was less strict: one verdict every 3 minutes passed, for any length of time. The overall deadline is back
  beside the progress timeout, as the old 4 workload hours plus 3 s, the mean arrival interval, for each remaining change.
- `5d80ccb` ignores builds without a recorded stop while the cluster is busy. Every fault test verifies a saved log, which counts
  as ended, so those are as strict as before. `verify` on a busy cluster now misses an excess of builds that still run or whose
  worker was killed; repeat it once the queue is idle.

## Second audit

Another model, which also wrote none of mergeq, repeated the audit on the changes since the release `c6d56b6`, with three more
properties:

- **Batches** enter in order and in one commit. Half of them hold one change with an unknown parent, conflicting content or a
  blank target.
- **Filtered lists** must equal the list that the log gives at one cursor during the request. This also tests the author index
  and the history that another thread writes.
- **Mirror repair.** The driver zeroes every object of a running leader or worker, or a third of the loose objects and refs of
  a killed one, and requires `git fsck` to pass within 60 s. As a control, `c6d56b6` repaired none of 5 mirrors and stalled.

### Runs

`audit/run` and the simulation shared a 32-core machine, at load averages of 24 to 76. The fault tests used the hardware of
`docs/internals/promises.md`. The seed is 1 unless stated.

| Run | Commit | Result |
| --- | --- | --- |
| `audit/run` | `a5fcc02` | No violation |
| `audit/run`, seeds 1 to 3 | `d4d5655`, `8adbb5c` | No violation |
| `audit/run --seed 4` | `3ba284a` | No violation |
| `tools/simulate-faults`, `tools/check-planted-bugs` | `d4d5655`, `8adbb5c` | 10,000 seeds pass; 11 of 11 bugs are found |
| `fault-test random` | `d4d5655` | Passes 168 faults. The replay counts 2 false rejections in 12,086 changes |
| `fault-test random --seed 2 --seconds 900` | `d4d5655` | Passes 81 faults |
| `fault-test random --seconds 900` | `8adbb5c` | Passes 85 faults |
| `fault-test git --branches 300` | `d4d5655` | Passes 91 faults |
| `fault-test failover`, `quorum-loss`, `dead-worker` | `d4d5655` | Pass. Median and worst failover: 1.02 and 1.17 s after a kill, 1.62 and 2.48 s after a pause |
| The same three | `8adbb5c` | Pass, with the figures of `docs/internals/promises.md` |
| Machines, mixed faults | `a5fcc02` | **Fails** the replay's check: early stamps |
| Machines, the same faults | `d4d5655` | Passes |
| Machines, 13 power losses | `d4d5655` | **Fails** `verify`: P5 after a slow restart |
| The same without the second cluster, as a diagnosis | `d4d5655` | Passes |
| Machines, 13 power losses | `8adbb5c` | Passes, but does not count: the previous run's `git daemon` still held the port, so the second cluster had no load |
| Machines, 13 power losses | `8adbb5c` | Passes `verify` and the replay's checks. The second cluster's record **fails** one P3 check: clock drift |

On the machines, a second cluster landed the branches of the audit's client, and the audit's checker read its record with a clock
tolerance of 100 ms. Only the last run had violations. Every power loss damaged the node's git mirror, and the node
repaired it. The workers' activity logs were on a disk that kept its power. Two coordinators' clocks were an hour ahead and an
hour behind during the last 3 power losses of the mixed faults, and during all 13 of the other runs.

### Findings

| Observation | Cause | Resolution |
| --- | --- | --- |
| After 1 of 3 power losses with wrong clocks, the leader stamped about 65 events 17 s early. P1 to P6 held | The fix of `8cca977` waited 1 s for the third clock, which answered after about 1.5 s. That node answered on its state thread, which was probably replaying the log | `d4d5655` answers on another thread and waits up to 5 s. No later power loss showed an early stamp. From the code, one remains possible after that timeout, or if a wrong clock lags by just the downtime |
| A node that restarted with its clock behind logged and counted old events again | It told replayed events from new ones by the local clock | `d4d5655` skips the events before readiness |
| `verify` reported a slot that was held for 5.7 s outside a fault and the 15 s after it | The ninth restart took 20 s to its first commit, against 8 s for the first. The elected node needed 11.7 s to become ready, and its followers 4 s. No process ran for a whole snapshot interval, so the replay probably grew, and two coordinators shared 4 cores: alone, restarts took 5 to 8 s | `8adbb5c` saves a snapshot after a long replay, and the same restarts take 7 to 12 s. A node can still win an election before its replay ends |
| In the last run's git cluster, 72 cases showed a build starting up to 124 ms before the stamp of its funding | Clock drift beyond the tolerance, by inference: all were on one worker, whose releases were also stamped at least 118 ms after its stops. That offset had grown from about 35 ms and 60 ms in earlier runs. Its builds all ended before a client saw their release. The other cluster's records agree: minute by minute, its starts and stops put that machine's clock 108 to 136 ms behind the queue's | The tolerance is unchanged, and the run was not repeated. Synchronize the clocks before each run |
| Under `random`, the queue lands a fraction of its arrivals | With seed 2, lost builds and those of suspected workers took 57% of the slot time during the faults, and passed builds 17%. One cancelled build held its slot for 355 s; every election restarts the lease timers | Not changed, because P3 rests on that restart. `docs/internals/promises.md` states the cost |
| The checker raised `KeyError` on the record of a queue that never emptied | It expected a verdict on every landed change | It reports a violation |

### Review of changes to tests

| Commit | Verdict |
| --- | --- |
| `9da8f80`, git fault test | Stricter: it adds a pause of every worker and changes no check. It does not fail if it never sees a long build |
| `789986d` with `249d099`, `verify` | Identical without a restore. With one, only a build whose id, session and start time fit the discarded period needs no funding. It must still start once and stop before the next epoch builds |
| `f0ffa09` with `322b085`, refund benchmark | Valid, but a different metric and workload, so figures from before are not comparable. Stricter: the slowest refund counts, and only started builds. Narrower: unrelated cancellations do not count. A slot that is never respent adds no time, so quote that count too |
| `a5fcc02`, planted bug | The same edit, with an unambiguous match |
| `d4d5655`, `stopsWaitingForSilentPeer` | Its limit rises from 2 s to 5 s with the documented timeout. A new test requires that an ordinary failover does not wait |
| `e3ada31`, git fault test, since reverted | The records confirm the [diagnosis](build-watchdog.md#a-timeout-of-the-fault-test). Worker faults ended 17 of the 21 builds, and one still ran. Of the 3 that were cancelled on a healthy worker, only one could have reached its timeout, and a verdict needs two. Safety checks are unchanged. Liveness is weaker in one case: an endless change with fewer than two failures gets 180 s more, without faults |
| Other changes to fault tests and checkers up to `8adbb5c` | Moves, renames and added cases. No limit, timing, workload or seed changed |

The simulation runs the planner on the state thread's event loop, so it does not cover their concurrency; the real processes do.
No run covered 5 coordinators on real processes, a restore, a rolling upgrade, the byte limits, or HTTP and SSH remotes.

## A run during wall-clock steps

`audit/run` at `107afaf` reported 2,582 violations of five properties, all of which compare times from different processes. A git
build is timed both by its command, on the wall clock, and by its worker, on the monotonic clock. Their difference shows that the
machine's wall clock stepped forward by 13 s and then by 97 s. Within each worker session, which has one clock, no build overlapped
one that was funded after its release (345,379 pairs). With a monitored, steady clock, the same commit and seed gave no violation,
and so did `a4f61cf` beside the test suite. The author of the code made these runs. The audit did not detect such a step.

## Third audit

A third model that wrote none of mergeq added five scenarios and ten properties, for 55 in all.

### Design

| Problem | Choice | Rejected |
| --- | --- | --- |
| Clock steps | A thread reads the wall clock between two monotonic readings, every 20 ms. Offsets that are certainly more than 5 ms apart make the run invalid. The tests inject the clocks | Comparing only the start and the end misses steps that cancel out. With one monotonic reading, a descheduled thread looks like a step. Correcting the record is unsound, because each worker fixes its offset at its own start |
| A restore discards acknowledged requests by design | The checker derives the surviving history: responses between the backup's start and the restore become unknown, and unknown changes' commits become direct pushes. Every older check runs on that. Four new ones cover the boundary | Draining the old epoch and checking it separately leaves no build running during the restore |
| The pending limit is approximate | A change may enter only if the queue had room at some instant since its request began, and may be refused only if it was full at some instant | A fixed allowance above the limit would hide a small error |
| Partitions | One proxy per ordered pair of nodes, in another process. A blocked link delays its bytes, so old messages arrive after the partition | Closing connections tells the peer at once |

As a control, bugs were planted in `6ec2d72` and run in simulated mode, with shorter loads:

| Planted bug | Scenario | Result |
| --- | --- | --- |
| A restore waits 1 s for old leases | `restore` | 1 violation of the epoch property, and no other |
| The pending limit is 10 too high | `limits` | 63 violations in 696 cases, and no other |
| Reads skip the barrier | `partitions` | Aborted with the queue left paused. In its record, isolated coordinators answered 1,185 of 1,362 requests |

### Clocks on separate machines

Each machine measured its offset from the client's over UDP every 2 s, from the fastest of 10 round trips, and removed it with
`adjtime`. Slewing also corrects the monotonic clock, from which workers take their times; a step would not. Offsets of whole hours were
deliberate and stayed. Fresh machines differed by up to 21 ms. Before a run, each machine also bound every port that the run needs.

### Rehearsals

Unless stated, `audit/run` had one cluster on an otherwise idle 8-core virtual machine.

| Run | Commit | Result |
| --- | --- | --- |
| Machines, 13 power losses | `de8b791`, `6ec2d72` | Both clusters pass, with offsets within 0.5 and 1.1 ms. No build starts before its funding, which supports the second audit's diagnosis of drift |
| Machines, mixed faults | `de8b791` | The simulated cluster passes. The git cluster **fails** the pin check once |
| `restore`, both modes on 6 cores | `de8b791` | **Aborted**: `mergeq restore` rightly refuses a directory with a running worker. The driver now follows the steps for several machines |
| The same, corrected | `de8b791` | Simulated mode passes. Git mode **fails** P2 once and the pin check once |
| `restore`, git mode, seeds 7 and 11 | `de8b791` | Pass |
| `partitions` and `limits`, both modes on 8 cores; `five-coordinators` | `de8b791` | Pass |
| `upgrade` to the same commit, both modes on 8 cores | `de8b791` | **Fails** at a load average of 66: 4 late refunds in simulated mode, and 2 stages without a landing in git mode |
| `upgrade`; with seed 2, `crashes`, `partitions`, `limits`, and simulated `restore` and `five-coordinators` | `6ec2d72` | Pass |
| One script: 150 changes of 4 MB into a paused queue with default limits | `6ec2d72` | 44 get `queue_full` within 0.2 s and stay absent. The other 106 survive two erased disks and a restart of all coordinators, and land |
| With seed 4, `upgrade`, `partitions`, and git `restore` and `five-coordinators`; git `restore` with seed 1 | `ef4110e` | Git `partitions` **fails** with one unjustified failure. The others pass |
| `fault-test failover`, `dead-worker` and `git` | `ef4110e` | Pass |

### Runs on `21fe771`

| Run | Result |
| --- | --- |
| `audit/run`, 6 scenarios in both modes, seeds 1 to 3 | 35 runs pass. Git `restore` with seed 1 **fails**: one id is on two commits. In all, 990 faults, 812,921 requests and 46,407 changes |
| `audit/run --seed 4`, on a shared 32-core machine | All 12 runs pass, in 28 minutes |
| `tools/simulate-faults`, `tools/check-planted-bugs` | 10,000 seeds pass; 12 of 12 bugs are found |
| `fault-test random` | Passes 162 faults, with 113,472 responses and 48,076 builds. A backlog of 6,565 drains in 12 minutes. The replay counts 2 false rejections in 12,086 changes |
| `fault-test failover` | Passes. Median and worst: 0.98 and 1.62 s after a kill, 1.66 and 2.53 s after a pause |
| `fault-test quorum-loss`, `dead-worker` | Pass: none of 8,801 builds is lost, and 1,333 paths run elsewhere within 10.3 s |
| `fault-test git --branches 300` | Passes 56 faults |
| Machines, 13 power losses | Both clusters pass: 23,443 responses, 12,102 builds and 359 branches. Offsets within 0.8 ms |
| Machines, mixed faults | Both clusters pass: 30,766 responses, 11,643 builds and 519 branches. Offsets within 0.7 ms |
| Git `restore` with the driver of `b93ab06`, which force-pushes branches on purpose | **Fails** as intended, with 14 ids on two commits |

### Runs on `b015b51`

This commit fixes that failure. No check changed.

| Run | Result |
| --- | --- |
| `audit/run`, 6 scenarios in both modes, seeds 1 to 3 | All 36 runs pass, and together exercise all 55 properties: 1,012 faults, 818,787 requests and 46,786 changes. The restored queues refuse 48 resubmissions |
| `audit/run --seed 4`, on a shared 32-core machine | All 12 runs pass, in 28 minutes |
| `fault-test random` | Passes 162 faults, with 118,781 responses and 48,414 builds. A backlog of 6,672 drains in 13 minutes. The replay counts 1 false rejection in 12,086 changes, which was not traced; every build result matches the ground truth |
| `tools/simulate-faults`, `tools/check-planted-bugs` | 10,000 seeds pass; 12 of 12 bugs are found |
| `fault-test failover` | Passes. Median and worst: 0.91 and 1.30 s after a kill, 1.62 and 2.52 s after a pause. None of 30,152 builds is lost |
| `fault-test quorum-loss`, `dead-worker` | Pass: none of 8,212 builds is lost, and 1,483 paths run elsewhere within 10.1 s |
| `fault-test git --branches 300` | Passes 58 faults |
| Machines, 13 power losses | Both clusters pass: 24,000 responses, 11,336 builds and 372 branches. Commits resume 6.8 to 10.6 s after a start. Offsets within 1.1 ms |
| Machines, mixed faults | Both clusters pass: 31,313 responses, 11,792 builds and 537 branches. Offsets within 0.6 ms |
| One script: reused ids after a restore | None lands, also after an erased disk, a restart of all coordinators, or with a stack ancestor that does not merge |

### Not exercised

- Five coordinators, a restore or an upgrade on separate machines, or with power loss.
- An upgrade from `c6d56b6` under faults, a downgrade, and the restore of an earlier version's backup.
- Faults during a restore. Within the period that it discards, only pushes, build ids and the ends of builds are checked.
- The limits on requests in flight, long polls, nesting and defects; `cursor_expired` and retention. The memory limit ran once, on `6ec2d72`.
- HTTPS and SSH remotes, a silent remote, force-pushes to the mainline, target commands and urgency.

### Findings of the third audit

| Observation | At fault | Resolution |
| --- | --- | --- |
| After a restore, a change that was landed from its trailer named a passed build whose assumption had not held, or reported "build b0 passed". The mainline was right | System | `3922ef1` names no build. The checker now rejects any other attribution |
| Every coordinator with a target graph logged a failed warm-up at its start | System | `06089dc` |
| One id landed twice. It was submitted and landed after the backup, and its branch was then force-pushed. Submitted again after the restore, as `docs/operators/recovery.md` said, it landed the branch's new commit. Both commits had a passing build | System | `b015b51` [refuses the id](lost-change-ids.md). The auditor's first proposal was to let the check accept this case. The second reader found that weaker, and it was withdrawn |
| A coordinator that stops on SIGTERM with requests in flight sometimes logs a `NullPointerException` from an exception handler | System | Not changed. No client received status 500. One occurrence was matched to the signal |
| Four slots seemed to return after 2.0 s. The queue stamped them within 25 ms and kept committing, while every thread of the client stopped for 2 s. A garbage collection of that record takes 0.6 s on an idle machine | Driver, probably its garbage collection | The client runs without the cycle collector. The limit is unchanged |
| Two upgrade stages of 15 s had no landing. Injected pauses, a broken mainline and rejected pushes blocked landing for 39 s | The new check | A stage waits up to 60 s more. That is looser, and the promise has no time bound |
| A pin remained for a change that failed on acceptance. It belonged to an attempt that a power loss or a restore had interrupted, and would have expired | Checker | Such a change is exempt. Every other failed change must now have had a pin |
| A stacked change failed for the defect of an ancestor that had already failed. Its diff included that commit, as `docs/operators/git.md` says | Checker | A change's own files are now those of its branch without those of its parent. Landing such a change is now a violation |

A model that did not write them read the last four corrections. It narrowed the pin exemption, and moved a stage's start to after the restart.

### Review of changes to tests since `de8b791`

| Commit | Verdict |
| --- | --- |
| `ef73f0a`, schedule of `fault-test git` | As strict. The 180 s limit, the checks and the random draws are unchanged, and both schedules injected 36 worker faults in 3 minutes. A system that ignores a timeout or does not rebuild still fails. Narrower in one case: no fault hits the oldest build of an endless change while the test waits for it |
| `8cff56d`, planted bugs | Accepted. No seed caught `lease-from-grant-receipt` any more, and before that only seed 1951 did. A scripted scenario now catches it with the same P3 invariant, so the random seeds are known to miss that case. One bug is added |
| `07593c1`, simulated logs and the lease model | Stricter. Indexes skip one entry per term, as in Raft, without which the new timers would never run across terms. The model gains two planted bugs |
| `3922ef1`, `RandomReplay` | As strict. It omits a new field from the text, and its checksum is unchanged |
| `1bb4e4f`, `QueueMonitorTest` | Stricter: a change lands before the monitor learns that the replay has ended |
| `b93ab06`, the audit's `restore` driver | Stricter: it only adds a case. The author of the fix was its second reader |
| `09cd97f`, `FaultScheduleIT`, which failed on 2 cores | As strict about the schedule: every suspicion that begins after its start counts. Earlier ones no longer fail the test, nor satisfy its requirement that some worker is suspected |

## Fourth audit

A fourth model that wrote none of mergeq derived the new promises of release 0.3 from the documents and the design rules. It read the
API's types for field names. It added five scenarios and 22 properties, for 77 in all.

### Design

| Problem | Choice | Rejected |
| --- | --- | --- |
| Moves and releases change the queue order | The checker replays the order at every cursor. Landings, lists, refutations and the content of builds are checked against it | Sorting by `sequence`, which gave 776 false alarms in one run. A fixed index for held changes, which no page promises |
| No event marks rules version 2 | The old limits apply until the last old coordinator stops, and the new guarantees from the first event that needs them | Applying only the looser limits to a whole upgrade |
| A pull request that is withdrawn just before its push may land by design | Its builds stall until Gitea has acknowledged the withdrawal, so it must never land | A time tolerance, which would hide a missing check |
| A sandbox check can pass because it looks in the wrong directory | Every build tests the cluster's own files. Workers of release 0.2 are the control: all 1,475 of their builds in one upgrade reported access, and none of the 1,160 on upgraded workers did | |
| CI systems repeat and drop jobs | A `command` launcher appends tickets to a file. The driver runs each zero, one or two times, and kills 15% of the runs | Buildbot, which does none of that on demand |

### Findings of the fourth audit

| Observation | At fault | Resolution |
| --- | --- | --- |
| A killed coordinator restarted on its own disk as a learner. One snapshot download failed with `Fail to find reader`, and the leader sent nothing more in the remaining 70 s. The load average was 400 on 32 cores | System | `cb84714` replaces a replicator whose peer answers but does not advance. The interleaving was not reproduced |
| After a restore, `event_cursor` of `GET /v1/queue` lacked the epoch's offset. All 225 reads from it got `cursor_expired` | System | `98782e0` |
| While a restore ended the old sessions, the state machine funded checks and confirmations on them. Six builds reused ids of the discarded period. None was dispatched | System | `f2042aa` opens the placeholder session first |
| With the coordinators upgraded first, simulated workers of release 0.2 failed 253 of 605 checks of a healthy mainline. That caused 311 holds, 35 quarantines and 20 outages, but no wrong verdict | Document | The upgrade steps now start with the workers. In git mode the audit still runs old workers under the new rules |
| Generated configuration files shared one empty list through a YAML alias, so that editing `writable_paths` also changed `variables` | System | `f1b1e46` |
| Seven valid-looking simulated changes failed. Each conflicted with a later change that had passed it and landed | Checker | A declared conflict now counts in both directions, for landings too |
| Concurrent checks of the mainline counted as duplicates of one path | Checker | They have their own limit, whose formula came from the implementers |
| Lists and the stack order seemed wrong beside a held change, and the driver read no events after a restore | Checker; the second through the cursor fault above | A held change has no index. The driver reads each log until it gets an empty page |
| Two restarts beside a dead coordinator took more than 15 s, at load averages of over 200 and of 150. The second served after 15.8 s, before the dead one returned | Environment, by inference | The limit is unchanged, and neither run was repeated on its commit |
| Eight repeated ids were refused. Each branch had moved, for which the manual now promises a refusal | Checker | The driver records branch updates. The check requires that refusal, and success otherwise |
| One slot returned 14.9 s after its build stopped. The driver had killed that CI job, whose last activity was that stop | Driver | A killed job counts as a worker outage, like a killed worker |

Nobody but the auditor has read the corrections of the checker.

### Runs

All ran on one shared 32-core machine, two to seven at once, beside other work. S is simulated mode, G is git mode, and the digit is the seed.

| Commit | Passed | Failed |
| --- | --- | --- |
| `e051df9` | `ci-jobs` S1, `pull-requests` G1, `upgrade` G1 | `urgency` S1 (stalled learner), `restore` G1 (cursor), `incidents` G1 (checker), `membership` S1 (checker, slow restart) |
| `f1b1e46` | `urgency` G2, `incidents` G2, `ci-jobs` G2 | `incidents` S2 (checker) |
| `ba0ae65` | `urgency` S2, `incidents` G3, `pull-requests` G2, `crashes` G1, `partitions` S1, `limits` S1 | `restore` S1 and G2 (cursor, reused ids) |
| `c77093a` | `upgrade` S1, `membership` G2, `five-coordinators` S1 | `restore` S1 (reused ids, early funding) |
| `2f3eb1d` | `restore` S1 and G2, `incidents` G4 and G5 | |
| `defe93e`, the final code | `crashes` G1, `partitions` S1, `five-coordinators` G1, `membership` S1, `restore` S1 and G1, `upgrade` G1, `incidents` G1, `urgency` S1, `ci-jobs` S1, `pull-requests` G1, `limits` S1 | `five-coordinators` S1 (a restart took 15.8 s), `limits` G1 (checker), `ci-jobs` G1 (driver) |
| `defe93e`, with the last two corrections | `limits` G1, `ci-jobs` G1 | |

### Not exercised by the fourth audit

- On the final code: a second seed; `crashes`, `upgrade` and `incidents` in simulated mode; `partitions`, `membership` and `urgency` in git mode.
- The restart of a stalled replicator, which no later run triggered.
- GitHub, required checks, squashed or signed pull requests, sign-in, `http` launchers and real CI systems.
- The target command's sandbox, submodules, LFS, and a worker that can push.
- Intermittent defects, the limit of two moves, and a recovery after the loss of a majority.
- TLS, separate machines and power loss.

### Review of changes to tests since `b2cd698`

No limit, seed or workload of an existing fault test was loosened.

| Change | Verdict |
| --- | --- |
| `DispatchInvariant`, `SlotCheck` and `WorkerStartCheck` exempt checks of the mainline from the rule against duplicates | Weaker: only the budget bounds their number there. The documents now state a limit, and the audit checks it |
| Four hedges, probes of any subset, moves, and `passes_required` in the same checkers | As strict as the new rules. `FailureCheck` takes the required number of passes from the log |
| `staleMajorityElectsNoLeaderAfterLearningTheBound` is replaced by two tests | As strict. A stale majority may now serve, but only with every committed value, and a node without a bound must refuse a vote |
| `grantThatIsReadAfterAPauseDoesNotOutlastTheSlot` first pauses the coordinators for 300 ms | Stricter: it no longer depends on its seed for grants in flight |
| The planted bug `lease-from-leader-settings` may be reported as P3 or P6 | As strict: the message must name a build without a slot |
| `WatchdogTest` runs with and without a sandbox | The same assertions without one |
| The models | Every earlier variant remains, with one more assertion and six more planted bugs |

## Check of release 0.4's changes

A fifth model, which wrote none of the checked code, ran part of the audit on the changes since `fa504c3`. This was not a full audit.

### Design

| Problem | Choice | Rejected |
| --- | --- | --- |
| Event cursors jump at every recovery | The checker takes the offsets from the stream, at most one for each recovery or restore. Any other jump is a gap | Accepting every jump, which would hide lost events |
| A recovery releases the slots of builds that still run | Such a build must end before the placeholder session closes. Nothing is funded until then, and then only on new sessions | Exempting those builds from P3 |
| No request needs rules version 3 | A hold as `suspected` proves that version, so none may precede the last coordinator's upgrade | |

### Findings

| Observation | At fault | Resolution |
| --- | --- | --- |
| A valid change failed while its prerequisite was held, if the planner had been rebuilt or the prerequisite was a stack child of the suspect | System: the rule read only the planner's memory of holds | `7e944ce` reads the replicated state |
| It still failed after a rebuild if it had no earlier pass with the prerequisite | System: a rebuilt planner has no belief about a former dependency | A change that predates the planner is held without that belief. The auditor wrote this fix |
| Healthy workers were quarantined 6 times in 7,036 builds and 11 times in 16,840. Restarting the three workers in turn began 5 outages of up to 4 s | System; it costs time, and caused no wrong verdict | Open. In this workload 19% of the builds fail |
| A restart beside a dead coordinator took more than 15 s. Its process needed 8.6 s to log its first line, on 4 cores that it shared with a second cluster and Gitea | Environment, by inference | The limit is unchanged, and the run was not repeated |
| `GiteaIT` waited 304 s for the status of a child whose parent's branch was deleted | System, by inference: `9ebd040` describes the same race, but the run's logs were not kept | `9ebd040` |
| Release 0.3 stops on upgraded data, as it must, but blames "the vote file or the snapshot" | Message of 0.3 | |

Three planner tests now fill the queue first, because an idle queue needs several passes. Their assertions are unchanged.
`onePassDoesNotLandAChangeThatKeepsFailingOtherBuilds` needs that to test anything, because an idle queue always requires more than one pass.
The other two no longer cover an idle queue. There, a change that failed without its prerequisite still lands. After two failures, seven
passes give a probability of 0.974, where the test requires 0.985 of a busy queue.

### Runs

Each ran on 4 cores, half of what a cluster needs, and most shared them with other tests. The seed is 1.

| Commit | Run | Result |
| --- | --- | --- |
| `e963cba` | `membership`, simulated | **Fails** one restart's deadline, and nothing else |
| `f5c1d74` | `upgrade-from-0.3`, simulated | Passes |
| `e963cba` | `FaultScheduleIT`, `FaultTestIT`, `SignInIT`, `GitHubClientIT`; the models of link faults and restarts | Pass |
| `e963cba` | `GiteaIT` | **Fails** 1 of 10 |
| `4e534e7` | `crashes`, git | Passes |
| `e8dd324` | `GiteaIT`, `GiteaRulesIT`, `GiteaHostIT`, `GitHubIT`, `GitHubClientIT`, `GitFaultsIT`, `PlannerOracleTest` | Pass |
| `1556b45` | `partitions`, git; `crashes`, simulated | Pass |
| `1556b45` | 100 seeds of the fault simulation, twice | No result within the 100 and 110 s that were left for them |
| `fdd8411` | `restore`, git; 100 seeds of the fault simulation | Pass |
| `fdd8411` | `dead-coordinator` with 5 coordinators, alone on 8 cores | Passes: ready after 3.9, 3.8 and 3.6 s |

The planted bugs' edits each still match once, but were not run. Neither was most of the lease model, which is unchanged.

## Details that the manual omits (release 0.4)

| Scenario | What happens under concurrent clients |
| --- | --- |
| `crashes`, `partitions`, `five-coordinators` | Nodes are killed, paused and cut off, disks are erased and rolled back, and git mirrors are damaged |
| `membership` | Coordinators restart beside a dead one, and are added, removed, replaced and lost, which starts a new epoch |
| `restore` | Every coordinator loses its disk, and a backup is restored while an old worker runs |
| `upgrade-from-0.2`, `upgrade-from-0.3` | A rolling upgrade from that release without a pause, with faults while the versions are mixed |
| `incidents` | Workers fail their builds, all builds fail, and targets break without a push |
| `urgency` | Changes often become urgent, and fixes must land during a pause |
| `ci-jobs` | A CI system delays, drops, repeats and kills jobs, and workers use revoked tokens |
| `pull-requests` | Valid, unapproved and withdrawn pull requests on Gitea, which must be on `PATH` |
| `limits` | Requests reach and exceed the size limits, and the queue is often full |

## Audit of release 0.4

A sixth model, which wrote none of mergeq, added five scenarios and 10 properties. Each property has a mutation in `audit/tests`.

### Design

| Promise | Check | Rejected or omitted |
| --- | --- | --- |
| A build sees nothing that unlanded code wrote | Each build lists the files that earlier builds left in `$HOME`, and adds its own. Each writer must have passed, on files that were on the mainline or among the reader's dependencies | Comparing change ids, which an alias of a branch or a restore breaks |
| Required jobs | The expected jobs come from the file in the landed commit's parent. The command records its job from an argument that only that file passes. For the budget, leases and starts, a job's run counts as a build | Taking the jobs from `jobs_required`, which is the queue's own record |
| A faulty link, then a death | Both survivors get a new submission every 0.25 s, concurrently | The ordinary clients, which wait 4 s for the dead coordinator |
| Held suspects and prerequisites | Groups of a slow, failing change, one that needs it, and fast valid ones. The suspect must return within 2 s of its former dependencies' verdicts | Urgency in that scenario, because an urgent change may pass its prerequisite |
| Only reviewed content lands | Approved children whose parent is rejected, rewritten or bypassed, and open dependencies. The load now lasts until every kind has occurred: the first run drew no defect | |
| Revoked sessions | Signed-out sessions are presented to every coordinator for the rest of the run, across erased disks | |
| Shadow mode | The token can write, so a write would show. Each defect is alone on its target until its fix, so every merge has one correct outcome | A read-only token, with which the check is empty |
| Rotation | The documented steps for several machines, with a leader fault while the coordinators are one step apart | |

### Findings

| Observation | At fault | Resolution |
| --- | --- | --- |
| In `upgrade-from-0.2`, 178 changes were pending 180 s after the load. One change that the hook declined stayed in the batches for 256 s and 27 pushes, because each direct push restarted the bisection. The five cores were saturated | System | `e471bd9c` remembers the members. The same seed then passed, but on seven cores |
| With 1,000 workers, a defective change failed four builds in a row before its verdict. 85 checks passed during one of them, and the queue kept only the latest 64, so the check of its target was gone each time. The load tool's instant builds caused most of those checks | System | `e2eebb9c` keeps the checks that deferred failures need, up to 32. A unit test covers it; the large run was not repeated |
| A read that was in flight while its coordinator stopped on SIGTERM got status 500, with the body of a 503. `ProtocolErrorHandler` sets 503, so another thread probably overwrote it | System | Open |
| A check that was funded under rules version 1 has no `targets`, and the checker raised `KeyError` | Checker | It counts as a check of all targets |
| Two sessions were created without a quorum | The new client: that request does not use the queue | It is exempt from P4 |
| Two suspects returned 6 and 17 s late. Each waited for a conflicting suspect that was already held | The new check | Such a change counts as a former dependency |
| Three stages of a rotation had no submission. They lasted 0.1 to 0.4 s | The new driver | A stage lasts at least 3 s |
| Two changes landed on builds with a lost run. That job had run again and passed | The new check | Each job's latest run must pass, and no earlier one may have failed |

The author of the fixes read and accepted the five corrections. The auditor read `e2eebb9c`.

### Runs

One or two clusters ran at once, on 5 to 10 cores of a shared machine. All but the first had `-XX:TieredStopAtLevel=1`, to save processor time.
S is simulated mode, G is git mode, and the digit is the seed. A record marked * failed for a fault of the checker, and passes the corrected one.

| Commit | Passed | Failed |
| --- | --- | --- |
| `1782f5a4` | `ci-jobs` S1, `suspects` S1, `link-faults` S1, `pull-requests` G1, `incidents` G1, `crashes` S1*, `five-coordinators` S1* | `upgrade-from-0.2` G1 (bisection) |
| `7f245883` | `required-jobs` G1, `limits` S1, `membership` S1 | |
| `26222a09` | `shadow` G1*, `upgrade-from-0.2` G1 | |
| `ae19a39c` | `restore` S1, `upgrade-from-0.3` G1 | `rotation` S1 (driver) |
| `166127f0` without five fixes to job files, shadow mode, GitHub rulesets, YAML and `rotate-token` | `rotation` S2, `required-jobs` G2*, `upgrade-from-0.3` S2, `upgrade-from-0.2` G2. The fault simulation: 300 seeds each without options, with `--git` and with `--jobs` | |
| `166127f0` | `required-jobs` G2, `shadow` G2, `pull-requests` G2, `restore` G2, `urgency` G2, `upgrade-from-0.3` S3, `partitions` S2, `link-faults` S2 | `rotation` S3 (status 500) |

The last two rows are the final audit. Its 13 runs had 238 faults, 261,983 requests and 17,578 changes, and exercised 79 of the 89 properties.

### 1,000 workers

`753df98d` replayed two hours of `scale-10x`, seed 43, at speedup 20 over TLS. Three coordinators had 8 cores each, the client 4, and 40 machines
with one core ran 25 workers each. Those took 61 to 174 s to start. The leader was killed at 152 s for 30 s, 100 workers lost power at 167 s,
and the coordinators were cut off from each other at 282 s for 20 s. The run and its rehearsal cost 21.8 core-hours.

- The log has 308,799 events and 99,468 builds. Of 23,963 changes, 22,359 landed, and none was falsely rejected; the simulator rejects 3.
- Latency was 49.1 minutes at p50 and 67.3 at p99, against 45.1 and 59.9 in the simulator. These figures come from the log, since the replay did not finish.
  The earlier run, with five workers per machine and three hours of seed 41, had 49.9 and 63.1 against 45.3 and 58.3.
- Commits paused for 1.2 s at the kill, and 20.7 s at the partition. 800 builds were lost.
- In the first 45 s the leader suspected healthy workers 344 times, probably because 25 cold JVMs shared each core.

**The run did not finish.** The second finding delayed the last verdicts, and the records were saved at 804 s, when the budget for machines was nearly spent.
One workload change was pending, and the workers' logs end 5 s before the event log. `mergeq verify --strict` therefore exits with status 1:

| Check | Result |
| --- | --- |
| P1 from clients, P3 and P6 from workers, P4 | Hold: 83,272 responses, at most 8,000 of 97,966 builds at once, and none of 949 requests succeeded without a quorum |
| The log alone | No violation up to its end, but two changes are not final. One is the load tool's own |
| P2 and P5 from workers | Reported as violated, for a build that ended after its worker's log was copied, and one that still ran |

A separate script covered the last row. All results before the workers' logs end match them, and 14 later ones have no counterpart. Four builds still held a slot, all
funded in the last 12 s. Outside the two coordinator faults, 78,272 slots returned 0.16 s after their builds stopped at p99, and 3.7 s at worst.

In the rehearsal, a coordinator shared its one core with 25 workers and was demoted. The leader's kill then stopped the cluster until its restart, as
[a second fault](../docs/internals/replication.md#a-second-fault) does.

### Not exercised

- On the final code: the scenarios that the last two rows omit. On any commit of this audit: `crashes`, `partitions`, `five-coordinators`, `membership`,
  `ci-jobs` and `limits` in git mode, and thus the repair of mirrors; `upgrade-from-0.2`, `incidents` and `urgency` in simulated mode.
- Required jobs on CI launchers, in an upgrade or after a restore; a mainline check per job; `mergeq disconnect`; the rotation of the code host's secrets.
- GitHub, hints, the web page, and sessions across a restore.
- `fault-tests/run` other than `load`, the planted bugs, and the models.

## The boundary of a restore

Since release 0.5, the events of a restore have the backup's time. The checker divided the log by the time at which the old cluster stopped, and so reported over 500 false violations in `restore`.
It now ends the restored events at the restore's placeholder session. Both records then passed, with every other check unchanged. A second reader, a model, found it as strict.

## Audit of every scenario

A seventh model, which wrote none of mergeq, ran every scenario in every mode on one commit. It added three scenarios that combine required jobs with other
features: `restore-with-jobs`, `ci-platforms`, and `incidents-with-jobs`, which includes `cluster recover`.

### Findings

| Observation | At fault | Resolution |
| --- | --- | --- |
| The previous audit's status 500 during SIGTERM | System | `e7888115` closes the connections first. No client saw it again, but two stopping coordinators logged a `RejectedExecutionException` |
| A build with required jobs survived `cluster recover`. Its jobs ran again after the old leases, and its change landed on it. The state machine had rejected its cancellation, because its change had a deferred failure | System | `257c9cdf`, which is later than the final audit. A unit test covers it, and the auditor read it |
| In `upgrade-from-0.2`, 36 changes were pending 180 s after the load. The queue was empty 48 s later | System: [see below](#the-backlog-after-an-upgrade) | Open |
| In `membership`, all three coordinators that a `mergeq submit --wait` knew were replaced within a minute. Its change failed, but the command waited until the driver's timeout of 600 s. The run aborted, so its record was not checked | System: by inference, the command keeps the addresses that it read at start | Open |
| After a restore, 39 job runs seemed to have no execution, and three changes that were pushed after the backup seemed to have no jobs | Checker: it knew only builds across a restore | `bb611918`. It now also checks job runs against the epoch |
| A control whose version was read before a recovery got `stale_control`, and so did its repetition. A new epoch does that by design | Checker and document | `37fa66e2` requires that answer, and `87779fec` documents it |
| A second rotation in one run aborted on a worker directory without `worker.yaml`, which the first had left | Driver | It omits that directory. The same seed then passed |

### The backlog after an upgrade

No verdict was wrong. The run also reports violations of P1, build states and pins, because it read those 36 changes before their verdicts.

- The backlog reached 264 changes. While the leader isolates a change that the hook declines, hardly anything lands, and a failover restarts the bisection.
  With mixed versions, three such changes took 96 s, and 27 of the 28 pushes of one minute were abandoned. After the upgrade, one took 38 s and eight pushes of its own.
- The last two minutes went to held suspects and their dependents: 76 changes failed and 5 landed, with 127 more holds and 624 builds.
- The run used 4.6 of its 6 cores on average, and the fault simulation and its compilation shared them at idle priority. The run was not repeated, so the effect of that is unknown.

This scenario also missed the limit once in the previous audit, so `e471bd9c` did not remove every cause.

### Runs

Each cluster had six cores and `-XX:TieredStopAtLevel=1`. The final audit ran four at once. In its second half, one or two more shared those 24 cores.
S is simulated mode, and G is git mode. A record marked * failed for a fault of the checker, and passes the corrected one.

| Commit | Seed | Passed | Failed |
| --- | --- | --- | --- |
| `0729cc28` | 41 | `crashes`, `partitions`, `five-coordinators`, `membership`, `ci-jobs` and `limits` G | |
| `524b8267` | 41 | `upgrade-from-0.2`, `incidents` and `urgency` S, `ci-platforms` G | `restore-with-jobs` G* |
| `2dd888f6` | 41 | | `incidents-with-jobs` G (surviving build) |
| `2dd888f6` | 42 | `ci-platforms` G | |
| `d18f1dcf`, the final audit | 57 | 27 of the 31 pairs of scenario and mode; then `rotation` S with the corrected driver | `upgrade-from-0.2` G (backlog), `membership` S (`--wait`), `incidents-with-jobs` G*, `rotation` S (driver) |
| `87779fec` | 57 | `restore-with-jobs` G | |

The final audit's 30 checked records have 702 faults, 569,507 requests and 32,179 changes, and exercise all 89 properties.
On that commit, the fault simulation passed seeds 5,700,001 to 5,700,300 without options, with `--git` and with `--jobs`.

### Not exercised

- Except for the last row, the code after `d18f1dcf`: the fix `257c9cdf`, and the planner's price floor in `14ad51b0` and `4f177db1`.
- Required jobs in an upgrade, with pull requests or under partitions; `invalid_job_file`; pull requests across a restore, recovery or upgrade.
- `mergeq disconnect`, the rotation of the code host's secrets, sign-in through the code host, and problems other than `job_without_worker`.
- Force-pushes to the mainline, build timeouts, submodules, LFS, hints, GitHub and the web page.
- TLS, separate machines, power loss, full or corrupt disks, and the JVM's optimizing compiler.
- `fault-tests/run`, the planted bugs, and the models.

## Part of the audit on release 0.5

These ran on `98e4f8d1` with seed 1, in every mode, beside other clusters at a load of 40 to 100.

| Scenario | Result |
| --- | --- |
| `upgrade-from-0.2`, git mode, seed 57 | Passed with unchanged limits. On release 0.4 its backlog took 228 s, against 180 s |
| `crashes`, `partitions`, `membership`, `suspects`, `incidents`, `required-jobs`, `shadow`, `limits`, `ci-jobs`, `rotation`, `link-faults` | Passed |
| `restore` | Failed for [a fault of the checker](#the-boundary-of-a-restore). Both records pass the corrected one |
| `pull-requests` | Failed: [a late record of a force-push cancelled a change](bugs/pulls-late-force-push-record-cancels.md). Fixed, not repeated |
| `urgency` | Failed in simulated mode: [a suspect was released late](bugs/verdict-suspect-waits-for-urgent-changes.md). Fixed, not repeated |
| `five-coordinators`, `upgrade-from-0.3`, `restore-with-jobs`, `incidents-with-jobs`, `ci-platforms` | Not run |

`fault-tests/run git` failed on that commit, because [a hanging change got no verdict](bugs/verdict-hang-gets-no-verdict-under-faults.md), and passed once after the fix. On release 0.4 it had failed because a hold reversed a conflict.

Later runs, also with seed 1 and on three or four cores each:

| Scenario | Commit | Result |
| --- | --- | --- |
| `incidents-with-jobs` | `b806636f` | Passed |
| `ci-platforms` | `b806636f` and later | Failed for [a fault of the checker](bugs/audit-counts-its-own-start.md). One of two records passes the corrected one |
| `urgency` | `72c106a9` and later | Passed in git mode. In simulated mode, one run was aborted at a load of 150, and a later one passed |
| `five-coordinators`, simulated | `c6c6f4f3` | Failed at a load of 130 to 370: twice, a coordinator was not ready in time beside a dead one. No other property was violated |

`fault-tests/run dead-coordinator --coordinators 5` missed the same limit at a load of up to 160, with 19 to 30 s against 15 s. On 16 idle cores it passed at `7fa7d2ce`, with 4.6 to 4.8 s. The audit's scenario was not repeated.
`upgrade-from-0.2` passed again at that commit, in git mode with seed 57.

The scenarios without a passing run then ran on `abbdee61`, with seed 1 and the optimizing compiler. Each had five cores (`random` six), which compilations and tests shared, at a machine load of 20 to 105.

| Scenario | Result |
| --- | --- |
| `ci-platforms`, `restore-with-jobs`, `pull-requests` | Passed |
| `upgrade-from-0.3` | Passed in simulated mode. An earlier run of both modes at once was stopped after 15 minutes, because it overloaded the machine. Git mode has no result |
| `five-coordinators`, simulated | **Failed** one of two restarts beside a dead coordinator: on an empty disk, it had recovered after 14.5 s, but was not ready after 15 s. The cores were saturated. No other property was violated. Git mode was not run |
| `fault-tests/run failover` | Passed: a median of 1.2 s and at most 1.7 s after a kill, 1.3 s and 2.2 s after a pause |
| `quorum-loss`, `link-faults` | Passed: none of 8,856 builds was lost, and the longest of 25 outages took 1.7 s |
| `dead-worker` | **Failed**: [112 paths did not run again in time](bugs/worker-crash-stops-speculation.md) |
| `random` | **Failed**: [the queue did not drain in time](bugs/held-defects-drain-slowly.md) |

These ran once each on `d20e17e2`, whose code differs from the final one only in its formatting. All passed. Other runs shared the machine, at a load of up to 47.

| Command | Runs |
| --- | --- |
| `audit/run` | `five-coordinators` (simulated, 16 cores); `upgrade-from-0.2` (git, seed 57); `restore` and `incidents` (git); `pull-requests` |
| `fault-tests/run` | `git`, with 94 faults; `dead-worker` |
| `tools/simulate-faults` | 10,000 seeds, with 218,723 landed changes |

### Many workers on one machine

`c6c6f4f3` replayed an hour of `scale-10x`, seed 43, at speedup 15 on 300 worker processes. With the coordinators and the client they had 9 cores, at a load of 160 to 330, and used about 40 GB.
More would have fit on an idle machine. They took 132 s to start. The leader was killed for about 30 s, 30 workers were killed for good, and two coordinators were paused for 20 s.

- The queue drained after 467 s. Of 12,021 changes, 11,232 landed, 674 failed and 115 were cancelled. None was falsely rejected.
- `mergeq verify --strict` exited with status 0, over 149,475 events, 33,314 responses and 48,817 builds, of which at most 8,000 ran at once.
- An acknowledgement took 171 ms at p50 and 11.3 s at p99.

## Audit of release 0.6

An eighth model, which wrote none of mergeq, ran the audit on groups, the team's CI, several queues and skipped targets. It added the five scenarios `queues-*`, and then wrote the fixes.

### What they check

The older checks read the event log of one queue. The new ones need no such index: a hook on Gitea logs every update of a ref, and the build command logs the git tree of each target and its result.

| Promise | Check | Not exercised |
| --- | --- | --- |
| A group lands in one push, and equals the tested tree | No push ends at a commit with `Mergeq-Bisect: skip`. A build that ended before the push had the same tree on every target that a member modifies | Dependencies between targets, and the order of a conflict's winner |
| A skipped target has passed on the same changes | Some build reported that target as passed with exactly that tree | `trusted` reuse, quarantines, and direct pushes that void a pass |
| Runs on workers and on the CI share one budget | A run on the CI counts from its push until just before its last status | Cancellation, timeouts, `--ci-fail-fast`, Actions and Buildbot |
| A run's branch is pushed once, sits on its mainline, has only approved code, and is deleted | The hook's log, and the files of each run | Statuses of another account |
| A pull request lands once, in its own queue, with its own diff | Each of 15 kinds has an expected outcome. Of two rivals, exactly one lands | Patterns, weights, priorities and rights |
| A lost push returns with the same commits, or is marked as lost | Every verdict's commit is on the mainline, unless its loss was accepted | A restore of the host together with a failover |

With a budget of 8, only one group landed in a run, so these scenarios use 4: then 16 to 24 did. Groups skip no target, so `queues-skipped-targets` turns them off, and 10 changes landed on builds that had skipped some.

### Findings

No run landed an untested tree, lost a change or exceeded the budget.

| Observation | At fault | Resolution |
| --- | --- | --- |
| `urgency` ended with 107 pending changes | System | [An urgent suspect stopped the queue](bugs/groups-urgent-suspect-stops-queue.md) |
| `restore` had 25 checks of the mainline on 40 slots | System | [Checks in advance had no limit](bugs/checks-in-advance-fill-the-budget.md) |
| `mergeq ci release` found no run of a further queue | System | [It searched only the default queue](bugs/ci-release-ignores-further-queues.md) |
| Two failed pull requests showed as queued after a restore of Gitea | System | [The poll listed only recent updates](bugs/restored-code-host.md#a-lost-verdict-stayed-lost-for-an-hour) |
| In `limits`, 30 of 222 answers `queue_full` lacked `retry_after_ms` | System: the conversion of a leader's rejection dropped it | That conversion uses the same delays as every other error. `CommandsTest` covers each reason |
| In `limits`, a queue with 59 of 60 changes refused one | System: the leader had reserved the last entry for the repeated submission of a landed change | Before it refuses, it drops the reservations of final changes. It looks each up once, and only while the queue is full. `SubmissionAdmissionTest` covers it |
| A second `rotation` outlasted the load, and each of its stages waited 60 s for a landing | Driver | A stage without load is not recorded. The first rotation always has load |
| `restore` expected status 200 for a branch that had moved | Checker: it used the branch's last update of the run | It uses the updates before and during the request, and no longer accepts 200 there |
| In `ci-jobs`, builds seemed to see the cache of a failed build | Checker: a job's check of the mainline has the id of that build | The check is recorded apart, must follow a failure on a job, and its cache is checked too |
| A push that Gitea's restore discarded never returned | The new check: the leader had not learned of that push, and landed the change again | Only a reported landing must return |
| Each failover restarts the search for the member that a hook refuses. With one every 15 to 30 s, a group of 11 waited 133 s | As designed: that search is not replicated | None |
| A webhook during SIGTERM logs a `ClosedChannelException` as an error | Cosmetic | None |

### Runs

Two clusters shared 11 cores, with seed 1 and `-XX:TieredStopAtLevel=1`, at a machine load of 20 to 105. S is simulated mode, and G is git mode.
All 34 pairs of scenario and mode ran, and the latest records of 32 pass. Only the last row ran on the final code.

| Commit | Passed | Failed |
| --- | --- | --- |
| `4a881b6a` | `upgrade-from-0.5` S and G; `pull-requests`, `crashes`, `required-jobs`, `incidents` and `queues-crashes` G | `restore` S; `restore` G, whose record passes the corrected checker; `queues-rollback` |
| `7f3febeb` | `restore` and `suspects` S; `restore-with-jobs`, `shadow`, `partitions`, `incidents-with-jobs`, `queues-rollback`, `queues-skipped-targets`, `queues-partitions` and `queues-upgrade-restore` G | `urgency` G; `ci-jobs` and `ci-platforms` G (checker) |
| `6b075ec7`, or shortly before | `incidents` and `urgency` S; `urgency`, `ci-jobs`, `ci-platforms` and `queues-crashes` G | `limits` G; `rotation` S (driver) |
| `00c5ea0c` | `ci-jobs` and `link-faults` S; `membership` G | `limits` S |
| `52e197ee` | `crashes`, `membership`, `partitions` and `five-coordinators` S; `limits` G | **`five-coordinators` G, `limits` S** |
| `c30626c1` | `rotation` S; `upgrade-from-0.5` and `queues-upgrade-restore` G | |

Two failures are open, and neither was repeated:

- **`five-coordinators` G** drained a backlog of 305 changes in 195 s, against 180 s. No verdict was wrong. In that time the hook refused 124 pushes, and 14 changes failed for that. The simulated mode shared its 11 cores, and the effect of that is unknown.
- **`limits` S** got one of 1,742 answers `queue_full` with 59 of 60 changes pending. The leader had reserved the last entry for another submission, and a landing entered the log 3 ms before that one.
  The leader does not count verdicts that are still being committed. Making a refusal wait for them was not tried.

## Exact rules and limits in release 0.6

### Audit

`audit/run [--scenario NAME] [--mode simulated|git] [--seed N]` shares no code with mergeq and uses only its public interfaces. It
records every request, the workers' activity, the remote's history and what each build saw. It then prints the cases and violations of
each property in `audit/checks/promises.py`.

Its scenarios, which `--help` lists, cover crashes, partitions, link faults, changes of the coordinators, restores, upgrades, build incidents,
held suspects, required jobs, CI jobs, pull requests, shadow mode, the rotation of secrets and size limits.

A full run takes about 90 minutes and needs Python 3.10, bubblewrap, `gitea` and 16 idle cores. Exit status 1 means a violation or an aborted run, and 3 that a clock step made the run invalid.
`--check RECORD` checks the record of a failed run again.
