# Alert rules for mergeq. Each Prometheus job is one cluster.
# A coordinator without a quorum keeps its last sample of the queue, so rules about the queue use only ready ones.
groups:
  - name: mergeq
    rules:
      - alert: MergeqQuorumLost
        # The second operand covers coordinators that cannot be scraped, if the job's name starts with "mergeq".
        expr: (max by (job) (mergeq_ready) or 0 * max by (job) (up{job=~"mergeq.*"})) == 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: No coordinator is ready, so nothing lands. Start a majority of the coordinators.

      - alert: MergeqQueueStalled
        expr: |
          max by (job) (mergeq_oldest_pending_age_seconds and mergeq_ready == 1) > 3600
          and max by (job) (increase(mergeq_final_changes_total{state="landed"}[30m])) == 0
          and max by (job) (mergeq_landing_paused and mergeq_ready == 1) == 0
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: A change has waited for an hour, and nothing has landed for 30 minutes. See 'mergeq status'.

      - alert: MergeqMainlineBroken
        expr: max by (job) (mergeq_mainline_broken and mergeq_ready == 1) == 1
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: The mainline fails to build. See 'mergeq status' for the log and the probable cause.

      - alert: MergeqOtherQueueStalled
        expr: max by (job) (mergeq_other_queues{condition="stalled"} and ignoring (condition) mergeq_ready == 1) > 0
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: In a queue other than default, a change has waited for an hour, and nothing has landed for 30 minutes. See 'mergeq queue list --active'.

      - alert: MergeqOtherMainlineBroken
        expr: max by (job) (mergeq_other_queues{condition="mainline_broken"} and ignoring (condition) mergeq_ready == 1) > 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: The mainline of a queue other than default fails to build. See 'mergeq queue list --active'.

      - alert: MergeqWorkerQuarantined
        expr: max by (job) (mergeq_workers_quarantined and mergeq_ready == 1) > 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: A worker fails builds that pass on other workers. See 'mergeq workers'.

      - alert: MergeqPlannerLagging
        expr: max by (job) (mergeq_planner_lag_seconds and mergeq_leader == 1) > 10
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: The planner is more than 10 s behind the queue, so builds start late. Check the leader's CPU and heap.

      - alert: MergeqJobWithoutWorker
        expr: max by (job) (mergeq_problem{kind="job_without_worker"}) == 1
        for: 2m
        labels:
          severity: critical
        annotations:
          summary: A required job has no worker with its labels. See 'mergeq status'.

      - alert: MergeqRemoteRolledBack
        expr: max by (job) (mergeq_problem{kind="remote_rolled_back"}) == 1
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: The git remote has moved back, so nothing lands. See 'mergeq status', then run 'mergeq rollback'.

      - alert: MergeqCommitMissing
        expr: max by (job) (mergeq_problem{kind="commit_missing"}) == 1
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: The git remote has lost the commit of a pending change, and no coordinator has it. See 'mergeq status'.

      - alert: MergeqCiUnavailable
        expr: max by (job) (mergeq_problem{kind="ci_unavailable"}) == 1
        for: 2m
        labels:
          severity: critical
        annotations:
          summary: The CI system accepts or starts no jobs. See 'mergeq status'.

      - alert: MergeqRequestsLost
        expr: max by (job) (mergeq_problem{kind="requests_lost"}) == 1
        labels:
          severity: critical
        annotations:
          summary: The cluster has started from empty or old disks, and refuses requests. See 'mergeq status'.

      - alert: MergeqPlannerStalled
        expr: max by (job) (mergeq_problem{kind="queue_stalled"}) == 1
        for: 2m
        labels:
          severity: critical
        annotations:
          summary: The planner fails, or makes no progress on a queue. See 'mergeq status'.

      - alert: MergeqCiRunStuck
        expr: max by (job) (mergeq_problem{kind="ci_run_stuck"}) == 1
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: Runs on the team's CI do not start or end. See 'mergeq status' and 'mergeq ci runs'.

      - alert: MergeqNotificationsFailing
        expr: max by (job) (mergeq_problem{kind="notifications_failing"}) == 1
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: A receiver gets no notifications. See 'mergeq status'.

      - alert: MergeqWorkerTokenRevoked
        expr: max by (job) (mergeq_problem{kind="worker_token_revoked"}) == 1
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: A worker or CI job cannot connect, because its token is revoked. See 'mergeq status'.

      - alert: MergeqWorkerCannotBuild
        expr: max by (job) (mergeq_problem{kind=~"worker_cannot_fetch|worker_disk_full"}) == 1
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: A worker cannot fetch commits, or its disk is full. See 'mergeq status'.

      - alert: MergeqCredentialsFileInvalid
        expr: max by (job) (mergeq_problem{kind="credentials_file_invalid"}) == 1
        for: 2m
        labels:
          severity: critical
        annotations:
          summary: A coordinator cannot load its users or revoked workers. See 'mergeq status'.

      - alert: MergeqCodeHostUnavailable
        expr: max by (job) (mergeq_problem{kind="code_host_unavailable"}) == 1
        for: 2m
        labels:
          severity: critical
        annotations:
          summary: Polls of the code host fail, so pull requests may neither enter the queue nor land. See 'mergeq status'.

      - alert: MergeqPullRequestStuck
        expr: max by (job) (mergeq_problem{kind="pull_request_stuck"}) == 1
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: The code host's requests for a pull request keep failing. See 'mergeq status'.

      - alert: MergeqTargetGraphInvalid
        expr: max by (job) (mergeq_problem{kind="target_graph_invalid"}) == 1
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: The mainline's target graph is invalid, or lacks a target of a required job. See 'mergeq status'.
