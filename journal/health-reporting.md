# Saying what is really wrong

## The problem

In a trial with 32 real commits, a stopped CI system, a revoked worker token and a failing code host all looked like a healthy queue. A valid
change read "It will probably fail" during an outage, statuses were a minute stale, and 20 commits affected every target through a README or changelog.

## Options

Only the chosen options were built. The figures in this table are computed, not measured.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where do problems live? | In each coordinator's memory, read by its peers once a second | In the log, they would need a rules version and a snapshot field, and a crashed coordinator's problem would never end. On the leader alone, they would miss tokens that a follower refuses |
| When is a failure "probable"? | After a check of the mainline has passed on its targets | Suppressing the warning only in a declared outage leaves it wrong until the first check fails, which can take a whole build |
| How does a status stay fresh? | The leader classifies the waits every 2 s, and writes when the cause changes: 1 request | Reconciling costs 5 requests an update. Counts of builds and dependencies in the text would need a write for every verdict of a dependency |
| What bounds those writes? | From the fifth write on, one text covers building and waiting | A growing delay shows a false text meanwhile |
| How do the urgency label and `mergeq urgent` combine? | Each label event is applied once, and the control record says which were | Mirroring in both directions cannot tell from two states which one changed |
| Which log lines does a comment quote? | Error lines, but only their locations in a public repository | Always quoting would publish logs that sign-in restricts to writers |
| What does an ignored path affect? | A target of its own, without dependents | With no target, two independent changes that conflict in a changelog would break the merge in every build that includes both |
| Statistics of a long period? | An even sample of 5,000 changes and 1,024 blocks of events | Reading everything is unbounded. Stored aggregates need a new format, and would not cover existing history |

## Requests

`benchmarks/run pull-requests --no-buildbot --queued N` before and after the change to statuses, one run each, side by side on a busy machine. These runs are short, so polls and a
failover weigh more per pull request than at full load.

| Landed, and duration | API requests before | After |
| --- | --- | --- |
| 96 in 6 minutes | 2,400 | 2,415 |
| 77 in 18 minutes | 2,381 | 2,390 |
| An hour's rate while idle, from 100 s and from 300 s | 2,051 and 1,175 | 2,231 and 1,440 |

## What remains

- A CI system that accepts jobs but starts none is reported only after `start_timeout`. The estimate is withdrawn after 30 s.
- Changes that edit the same ignored file still depend on each other.

## Exact rules and limits in release 0.6

### Metrics

`/metrics` is in the Prometheus text format. Every coordinator reports the whole cluster, sampled once a second, so aggregate with
`max`, not `sum`. A coordinator without a quorum keeps its last sample, and its `mergeq_ready` is 0. Histograms and the counters of
builds start when the coordinator becomes ready.

| Metric, after `mergeq_` | Meaning |
| --- | --- |
| `land_latency_seconds` | Histogram of the time to landing, from 1 s to 8 hours. It includes the wait for the target analysis |
| `pending_changes`, `held_changes`, `oldest_pending_age_seconds` | The backlog |
| `final_changes_total{state}` | Landed, failed and cancelled changes |
| `budget_requested`, `budget_effective` | The budget. The effective one is higher until enough builds finish after a reduction |
| `builds{kind,state}` | Builds that hold slots |
| `builds_finished_total{kind,result}`, `build_slot_seconds_total{kind,result}` | What the budget was spent on |
| `landing_paused`, `mainline_broken`, `outage`, `remote_failing` | 1 while the condition holds |
| `problem{kind}` | 1 while that problem lasts |
| `workers`, `workers_suspected`, `workers_quarantined`, `workers_drained`, `worker_slots` | The workers |
| `planning_round_seconds`, `planner_lag_seconds` | The duration of planning rounds, and how far the planner trails the queue |
| `command_seconds` | The time of each `type` of command on the state thread. `cascade` is true for a command with more than 10 events |
| `target_commands{state}`, `target_command_slots`, `target_command_starts_total` | The target commands of this coordinator that are `waiting`, `running` or `offloaded` to another; how many may run; and how many it has started |
| `ready`, `leader`, `raft_term`, `raft_applied_index` | This coordinator |

### Alerts

| Alert | Condition |
| --- | --- |
| `MergeqQuorumLost` | No coordinator has been ready for 1 minute |
| `MergeqQueueStalled` | A change has waited for an hour and nothing has landed for 30 minutes, although landing is not paused |
| `MergeqMainlineBroken` | The mainline has failed to build for 1 minute |
| `MergeqOtherQueueStalled`, `MergeqOtherMainlineBroken` | The same in a queue other than `default`. `mergeq queue list --active` names it |
| `MergeqRemoteRolledBack` | The git remote has moved back, and has stayed so for 1 minute |
| `MergeqWorkerQuarantined` | A worker has been quarantined for 1 minute |
| `MergeqPlannerLagging` | The leader's planner has been more than 10 s behind for 2 minutes |
| `MergeqCiUnavailable`, `MergeqCiRunStuck`, `MergeqCommitMissing`, `MergeqJobWithoutWorker`, `MergeqWorkerTokenRevoked`, `MergeqWorkerCannotBuild`, `MergeqCredentialsFileInvalid`, `MergeqCodeHostUnavailable`, `MergeqPullRequestStuck`, `MergeqTargetGraphInvalid` | That problem has lasted for 2 minutes |

### Logs

Nodes log to standard error, or with `--log-file` to five rotating files of 10 MB. With `MERGEQ_LOG_LEVEL=warn`, a coordinator logs
unreachable peers, suspected workers and lost builds. The default, `info`, adds leader changes, sessions, controls, verdicts and
mainline events, and `debug` adds every submission and build.

### Problems

| Kind | Begins | Ends |
| --- | --- | --- |
| `job_without_worker` | No active worker or CI platform has the labels of a required job | One has them |
| `ci_unavailable` | A launch fails, or no job starts within `start_timeout`, or the leader does not own the fence | A launch succeeds or a job starts, or no build has needed a job for about two such timeouts |
| `ci_run_stuck` | A run on the team's CI cannot be pushed, read or cancelled for 5 s, has not started within `start_timeout`, or has ended without a result; or the queue needs a CI that the leader's configuration lacks | The cause ends, or `mergeq ci release` releases the run |
| `worker_token_revoked` | A worker or CI job presents a revoked token | It connects with a new token, or has not tried for 1 minute (10 for CI jobs) |
| `worker_cannot_fetch` | A worker has failed for 10 s to fetch a build's commits, as from a mirror that lags | That fetch succeeds, or is not tried for 1 minute |
| `worker_disk_full` | A build does not fit on a worker's disk, even without its caches | A change passes on that worker, or after an hour |
| `credentials_file_invalid` | A coordinator's users file or `revoked-workers.yaml` is unreadable or invalid | The file loads |
| `code_host_unavailable` | Two consecutive polls fail, or the host does not show the leader's fence | A poll succeeds, and the host shows that fence |
| `pull_request_stuck` | Five consecutive attempts to read or update a pull request fail | An attempt succeeds |
| `remote_rolled_back` | The git remote has moved back | It returns, or an administrator runs `mergeq rollback` |
| `commit_missing` | The remote and the leader lack the commit of a pending change | Somebody pushes it, or the change is cancelled |
| `target_graph_invalid` | The mainline's targets file is invalid, the target command fails on it, or the graph lacks a target of a required job | The graph loads and has those targets |

Except for a rollback, problems are not stored, so a new leader detects them again.

### Users

A coordinator reloads the file when it changes. While the file is unreadable or invalid, it answers every user's token with
status 503, and its log names the cause. `revoked-workers.yaml` has the same rules for workers, and each case shows as the problem `credentials_file_invalid`.
That file is optional until a coordinator has read it. To admit every revoked worker again, delete it and `has-revoked-workers` in the data directory, and restart.

### Events

`kind` is `speculative`, `hedge`, `probe` or `mainline_check`. `result` is `passed`, `failed`, `cancelled` or `lost`. The `build` of a
change that was found on the mainline is `b0`.
