# Auditing the promises

`mergeq verify` and the fault simulation were written beside the code that they check, and can share its blind spots. The
audit's author, a model that wrote none of mergeq, listed the promises from the documents and the OpenAPI description, and wrote
`audit/` before reading the implementation. The source was read afterwards, to classify each finding.

## What is promised

`audit/checks/promises.py` names the 42 properties that are checked. This table lists the promises by source.

| Source | Exercised | Not exercised by this audit |
| --- | --- | --- |
| P1 | Acknowledged changes survive; one acceptance and one final state; one commit on the remote | Power loss: SIGKILL keeps the page cache, so a missing `fsync` goes unnoticed |
| P2 | The landing rule on the log, on the workers' trees, and on the files that the build command saw; no defect lands; a linear mainline | |
| P3 | The ledger, the activity logs and real process lifetimes, also while the budget falls | Clock drift; default lease timings |
| P4 | No definite response, commit, build start or push, with a majority paused or killed | Network partitions and message loss |
| P5 | Cancellation in the refuting transition; release within 2 s of the stop outside faults | That the next planning round uses the slot |
| P6 | One release, one start, the funded session, no duplicate path | A crash at a chosen step of dispatch: kills are at random times |
| http-api, cli | Linearizable reads across changes and coordinators; counts; list order and paging; idempotence; cancellation races; retry hints; the exit status of `submit --wait` | Batches, list filters, size limits, `queue_full`, `cursor_expired`, `replay` |
| controls | Budget, pause and drain apply once and in order across retries, and have their effect | Urgency, `stale_control` |
| storage, monitoring | The same gapless events on every coordinator, by long poll and by resumed stream | Retention, format versions, metrics, the web page |
| replication, recovery | Restart of one, two or all; an empty disk; an older disk whose node restarts with only a lagging peer | 1 or 5 coordinators, damaged or full disks, replacement while the old process runs, backup and restore |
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
| Pins remained 45 s after the queue emptied. They belonged to interrupted submissions, and expire after 14 minutes | Document | `docs/git.md` says so. The check now requires a created and deleted pin per change; it does not wait for the expiry |
| 18 of 155 failed changes had one failed build of their own. The second failure may be a dependent's, which no page said | Checker and document | The check requires two failed builds that include the change, both before the verdict, and still requires a real defect. `docs/builds.md` has the rule |
| No page said that lost builds can fail a change, or that a mainline check has the head `(mainline)` | Document | Added to `docs/builds.md` and `docs/workers.md` |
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
