# Input of `promtool test rules`. In each test, the jobs without an expected alert must stay silent.
rule_files:
  - ../../../main/distribution/share/prometheus/mergeq-alerts.yml
tests:
  - name: quorum
    interval: 1m
    input_series:
      - { series: 'mergeq_ready{job="mergeq-minority", instance="a"}', values: 0+0x40 }
      - { series: 'up{job="mergeq-down", instance="a"}', values: 0+0x40 }
      - { series: 'mergeq_ready{job="mergeq-majority", instance="a"}', values: 1+0x40 }
      - { series: 'mergeq_ready{job="mergeq-majority", instance="b"}', values: 0+0x40 }
      - { series: 'up{job="mergeq-majority", instance="c"}', values: 0+0x40 }
    alert_rule_test:
      - eval_time: 2m
        alertname: MergeqQuorumLost
        exp_alerts:
          - exp_labels: { job: mergeq-minority, severity: critical }
            exp_annotations:
              summary: No coordinator is ready, so nothing lands. Start a majority of the coordinators.
          - exp_labels: { job: mergeq-down, severity: critical }
            exp_annotations:
              summary: No coordinator is ready, so nothing lands. Start a majority of the coordinators.

  - name: stall
    interval: 1m
    input_series:
      - { series: 'mergeq_ready{job="mergeq-stalled", instance="a"}', values: 1+0x40 }
      - { series: 'mergeq_oldest_pending_age_seconds{job="mergeq-stalled", instance="a"}', values: 3600+60x40 }
      - { series: 'mergeq_final_changes_total{job="mergeq-stalled", instance="a", state="landed"}', values: 1+0x40 }
      - { series: 'mergeq_landing_paused{job="mergeq-stalled", instance="a"}', values: 0+0x40 }
      - { series: 'mergeq_ready{job="mergeq-paused", instance="a"}', values: 1+0x40 }
      - { series: 'mergeq_oldest_pending_age_seconds{job="mergeq-paused", instance="a"}', values: 3600+60x40 }
      - { series: 'mergeq_final_changes_total{job="mergeq-paused", instance="a", state="landed"}', values: 1+0x40 }
      - { series: 'mergeq_landing_paused{job="mergeq-paused", instance="a"}', values: 1+0x40 }
      - { series: 'mergeq_ready{job="mergeq-landing", instance="a"}', values: 1+0x40 }
      - { series: 'mergeq_oldest_pending_age_seconds{job="mergeq-landing", instance="a"}', values: 3600+60x40 }
      - { series: 'mergeq_final_changes_total{job="mergeq-landing", instance="a", state="landed"}', values: 1+1x40 }
      - { series: 'mergeq_landing_paused{job="mergeq-landing", instance="a"}', values: 0+0x40 }
      - { series: 'mergeq_ready{job="mergeq-idle", instance="a"}', values: 1+0x40 }
      - { series: 'mergeq_oldest_pending_age_seconds{job="mergeq-idle", instance="a"}', values: 0+0x40 }
      - { series: 'mergeq_final_changes_total{job="mergeq-idle", instance="a", state="landed"}', values: 1+0x40 }
      - { series: 'mergeq_landing_paused{job="mergeq-idle", instance="a"}', values: 0+0x40 }
    alert_rule_test:
      - eval_time: 40m
        alertname: MergeqQueueStalled
        exp_alerts:
          - exp_labels: { job: mergeq-stalled, severity: critical }
            exp_annotations:
              summary: A change has waited for an hour, and nothing has landed for 30 minutes. See 'mergeq status'.

  - name: mainline
    interval: 1m
    input_series:
      - { series: 'mergeq_ready{job="mergeq-broken", instance="a"}', values: 1+0x40 }
      - { series: 'mergeq_mainline_broken{job="mergeq-broken", instance="a"}', values: 1+0x40 }
      - { series: 'mergeq_ready{job="mergeq-stale", instance="a"}', values: 0+0x40 }
      - { series: 'mergeq_mainline_broken{job="mergeq-stale", instance="a"}', values: 1+0x40 }
    alert_rule_test:
      - eval_time: 2m
        alertname: MergeqMainlineBroken
        exp_alerts:
          - exp_labels: { job: mergeq-broken, severity: critical }
            exp_annotations:
              summary: The mainline fails to build. See 'mergeq status' for the log and the probable cause.

  - name: quarantine
    interval: 1m
    input_series:
      - { series: 'mergeq_ready{job="mergeq-quarantined", instance="a"}', values: 1+0x40 }
      - { series: 'mergeq_workers_quarantined{job="mergeq-quarantined", instance="a"}', values: 1+0x40 }
      - { series: 'mergeq_ready{job="mergeq-healthy", instance="a"}', values: 1+0x40 }
      - { series: 'mergeq_workers_quarantined{job="mergeq-healthy", instance="a"}', values: 0+0x40 }
    alert_rule_test:
      - eval_time: 2m
        alertname: MergeqWorkerQuarantined
        exp_alerts:
          - exp_labels: { job: mergeq-quarantined, severity: warning }
            exp_annotations:
              summary: A worker fails builds that pass on other workers. See 'mergeq workers'.

  - name: remote_lost_commits
    interval: 1m
    input_series:
      - { series: 'mergeq_problem{job="mergeq-landing", instance="a", kind="remote_rolled_back"}', values: 1+0x40 }
      - { series: 'mergeq_problem{job="mergeq-pin", instance="a", kind="commit_missing"}', values: 1+0x40 }
      - { series: 'mergeq_problem{job="mergeq-recovered", instance="a", kind="remote_rolled_back"}', values: 1 0+0x39 }
    alert_rule_test:
      - eval_time: 3m
        alertname: MergeqRemoteRolledBack
        exp_alerts:
          - exp_labels: { job: mergeq-landing, severity: critical }
            exp_annotations:
              summary: The git remote has moved back, so nothing lands. See 'mergeq status', then run 'mergeq rollback'.
      - eval_time: 3m
        alertname: MergeqCommitMissing
        exp_alerts:
          - exp_labels: { job: mergeq-pin, severity: warning }
            exp_annotations:
              summary: The git remote has lost the commit of a pending change, and no coordinator has it. See 'mergeq status'.

  - name: job_without_worker
    interval: 1m
    input_series:
      - { series: 'mergeq_problem{job="mergeq-failing", instance="a", kind="job_without_worker"}', values: 1+0x40 }
      - { series: 'mergeq_problem{job="mergeq-recovered", instance="a", kind="job_without_worker"}', values: 1 1 0+0x38 }
    alert_rule_test:
      - eval_time: 3m
        alertname: MergeqJobWithoutWorker
        exp_alerts:
          - exp_labels: { job: mergeq-failing, severity: critical }
            exp_annotations:
              summary: A required job has no worker with its labels. See 'mergeq status'.

  - name: worker_cannot_build
    interval: 1m
    input_series:
      - { series: 'mergeq_problem{job="mergeq-failing", instance="a", kind="worker_disk_full"}', values: 1+0x40 }
      - { series: 'mergeq_problem{job="mergeq-recovered", instance="a", kind="worker_cannot_fetch"}', values: 1 1 0+0x38 }
    alert_rule_test:
      - eval_time: 3m
        alertname: MergeqWorkerCannotBuild
        exp_alerts:
          - exp_labels: { job: mergeq-failing, severity: warning }
            exp_annotations:
              summary: A worker cannot fetch commits, or its disk is full. See 'mergeq status'.

  - name: ci_unavailable
    interval: 1m
    input_series:
      - { series: 'mergeq_problem{job="mergeq-failing", instance="a", kind="ci_unavailable"}', values: 1+0x40 }
      - { series: 'mergeq_problem{job="mergeq-recovered", instance="a", kind="ci_unavailable"}', values: 1 1 0+0x38 }
    alert_rule_test:
      - eval_time: 3m
        alertname: MergeqCiUnavailable
        exp_alerts:
          - exp_labels: { job: mergeq-failing, severity: critical }
            exp_annotations:
              summary: The CI system accepts or starts no jobs. See 'mergeq status'.

  - name: queue_stalled
    interval: 1m
    input_series:
      - { series: 'mergeq_problem{job="mergeq-failing", instance="a", kind="queue_stalled"}', values: 1+0x40 }
      - { series: 'mergeq_problem{job="mergeq-recovered", instance="a", kind="queue_stalled"}', values: 1 1 0+0x38 }
    alert_rule_test:
      - eval_time: 3m
        alertname: MergeqPlannerStalled
        exp_alerts:
          - exp_labels: { job: mergeq-failing, severity: critical }
            exp_annotations:
              summary: The planner fails, or makes no progress on a queue. See 'mergeq status'.

  - name: ci_run_stuck
    interval: 1m
    input_series:
      - { series: 'mergeq_problem{job="mergeq-failing", instance="a", kind="ci_run_stuck"}', values: 1+0x40 }
      - { series: 'mergeq_problem{job="mergeq-recovered", instance="a", kind="ci_run_stuck"}', values: 1 1 0+0x38 }
    alert_rule_test:
      - eval_time: 3m
        alertname: MergeqCiRunStuck
        exp_alerts:
          - exp_labels: { job: mergeq-failing, severity: warning }
            exp_annotations:
              summary: Runs on the team's CI do not start or end. See 'mergeq status' and 'mergeq ci runs'.

  - name: notifications_failing
    interval: 1m
    input_series:
      - { series: 'mergeq_problem{job="mergeq-failing", instance="a", kind="notifications_failing"}', values: 1+0x40 }
      - { series: 'mergeq_problem{job="mergeq-recovered", instance="a", kind="notifications_failing"}', values: 1 1 0+0x38 }
    alert_rule_test:
      - eval_time: 3m
        alertname: MergeqNotificationsFailing
        exp_alerts:
          - exp_labels: { job: mergeq-failing, severity: warning }
            exp_annotations:
              summary: A receiver gets no notifications. See 'mergeq status'.

  - name: worker_token_revoked
    interval: 1m
    input_series:
      - { series: 'mergeq_problem{job="mergeq-failing", instance="a", kind="worker_token_revoked"}', values: 1+0x40 }
      - { series: 'mergeq_problem{job="mergeq-recovered", instance="a", kind="worker_token_revoked"}', values: 1 1 0+0x38 }
    alert_rule_test:
      - eval_time: 3m
        alertname: MergeqWorkerTokenRevoked
        exp_alerts:
          - exp_labels: { job: mergeq-failing, severity: warning }
            exp_annotations:
              summary: A worker or CI job cannot connect, because its token is revoked. See 'mergeq status'.

  - name: credentials_file_invalid
    interval: 1m
    input_series:
      - { series: 'mergeq_problem{job="mergeq-failing", instance="a", kind="credentials_file_invalid"}', values: 1+0x40 }
      - { series: 'mergeq_problem{job="mergeq-recovered", instance="a", kind="credentials_file_invalid"}', values: 1 1 0+0x38 }
    alert_rule_test:
      - eval_time: 3m
        alertname: MergeqCredentialsFileInvalid
        exp_alerts:
          - exp_labels: { job: mergeq-failing, severity: critical }
            exp_annotations:
              summary: A coordinator cannot load its users or revoked workers. See 'mergeq status'.

  - name: code_host_unavailable
    interval: 1m
    input_series:
      - { series: 'mergeq_problem{job="mergeq-failing", instance="a", kind="code_host_unavailable"}', values: 1+0x40 }
      - { series: 'mergeq_problem{job="mergeq-recovered", instance="a", kind="code_host_unavailable"}', values: 1 1 0+0x38 }
    alert_rule_test:
      - eval_time: 3m
        alertname: MergeqCodeHostUnavailable
        exp_alerts:
          - exp_labels: { job: mergeq-failing, severity: critical }
            exp_annotations:
              summary: Polls of the code host fail, so pull requests may neither enter the queue nor land. See 'mergeq status'.

  - name: pull_request_stuck
    interval: 1m
    input_series:
      - { series: 'mergeq_problem{job="mergeq-failing", instance="a", kind="pull_request_stuck"}', values: 1+0x40 }
      - { series: 'mergeq_problem{job="mergeq-recovered", instance="a", kind="pull_request_stuck"}', values: 1 1 0+0x38 }
    alert_rule_test:
      - eval_time: 3m
        alertname: MergeqPullRequestStuck
        exp_alerts:
          - exp_labels: { job: mergeq-failing, severity: warning }
            exp_annotations:
              summary: The code host's requests for a pull request keep failing. See 'mergeq status'.

  - name: target_graph_invalid
    interval: 1m
    input_series:
      - { series: 'mergeq_problem{job="mergeq-failing", instance="a", kind="target_graph_invalid"}', values: 1+0x40 }
      - { series: 'mergeq_problem{job="mergeq-recovered", instance="a", kind="target_graph_invalid"}', values: 1 1 0+0x38 }
    alert_rule_test:
      - eval_time: 3m
        alertname: MergeqTargetGraphInvalid
        exp_alerts:
          - exp_labels: { job: mergeq-failing, severity: warning }
            exp_annotations:
              summary: The mainline's target graph is invalid, or lacks a target of a required job. See 'mergeq status'.

  - name: planner
    interval: 1m
    input_series:
      - { series: 'mergeq_leader{job="mergeq-leader", instance="a"}', values: 1+0x40 }
      - { series: 'mergeq_planner_lag_seconds{job="mergeq-leader", instance="a"}', values: 11+0x40 }
      - { series: 'mergeq_leader{job="mergeq-follower", instance="a"}', values: 0+0x40 }
      - { series: 'mergeq_planner_lag_seconds{job="mergeq-follower", instance="a"}', values: 11+0x40 }
    alert_rule_test:
      - eval_time: 3m
        alertname: MergeqPlannerLagging
        exp_alerts:
          - exp_labels: { job: mergeq-leader, severity: warning }
            exp_annotations:
              summary: The planner is more than 10 s behind the queue, so builds start late. Check the leader's CPU and heap.

  - name: other queues
    interval: 1m
    input_series:
      - { series: 'mergeq_ready{job="mergeq-stalled", instance="a"}', values: 1+0x40 }
      - { series: 'mergeq_other_queues{job="mergeq-stalled", instance="a", condition="stalled"}', values: 2+0x40 }
      - { series: 'mergeq_ready{job="mergeq-mainline_broken", instance="a"}', values: 1+0x40 }
      - { series: 'mergeq_other_queues{job="mergeq-mainline_broken", instance="a", condition="mainline_broken"}', values: 2+0x40 }
      - { series: 'mergeq_ready{job="mergeq-paused", instance="a"}', values: 1+0x40 }
      - { series: 'mergeq_other_queues{job="mergeq-paused", instance="a", condition="paused"}', values: 2+0x40 }
    alert_rule_test:
      - eval_time: 10m
        alertname: MergeqOtherQueueStalled
        exp_alerts:
          - exp_labels: { job: mergeq-stalled, severity: critical }
            exp_annotations:
              summary: In a queue other than default, a change has waited for an hour, and nothing has landed for 30 minutes. See 'mergeq queue list --active'.
      - eval_time: 10m
        alertname: MergeqOtherMainlineBroken
        exp_alerts:
          - exp_labels: { job: mergeq-mainline_broken, severity: critical }
            exp_annotations:
              summary: The mainline of a queue other than default fails to build. See 'mergeq queue list --active'.
