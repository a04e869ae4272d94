"""The evidence of one run. Times are seconds since the Unix epoch."""

import gzip
import json
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Json = dict[str, Any]
JOBS_FILE = ".mergeq/jobs.yaml"
JOB_CHECK_SUFFIX = "-check"
TARGETS_FILE = ".mergeq/targets.yaml"
CONTROL_OPERATIONS = ("budget", "drain", "undrain", "pause", "resume")
FINAL_TYPES = ("change_landed", "change_failed", "change_cancelled")
CONTROL_TYPES = ("budget_changed", "worker_drain_changed", "landing_paused", "landing_resumed")


@dataclass
class Record:
    mode: str
    scenario: str = "crashes"
    # time and size_s of each step of the wall clock. A record with one cannot be checked.
    clock_steps: list[Json] = field(default_factory=list)
    # The traceback of the exception that ended the run early.
    abort_reason: str = ""
    # The initial budget.
    budget: int = 0
    # The coordinators' settings that the audit changed, by field name.
    settings: Json = field(default_factory=dict)
    # One entry per HTTP attempt: operation, subject, body, node, start, end, status (0 without a response), response.
    # A request that tests a size limit also has size and limit.
    requests: list[Json] = field(default_factory=list)
    # The exit status of `mergeq submit --wait`, by change id.
    exit_statuses: dict[str, int] = field(default_factory=dict)
    # name, scope ("coordinators", "workers", "users" or "remote"), start, end.
    faults: list[Json] = field(default_factory=list)
    # start and end of each interval in which a majority was certainly paused or dead.
    quorum_losses: list[Json] = field(default_factory=list)
    # start, end and isolated_nodes (those that kept running) of each interval in which a minority was unreachable.
    minority_outages: list[Json] = field(default_factory=list)
    # links, surviving_nodes and the time from which they were connected, for each death that followed a link fault.
    link_faults: list[Json] = field(default_factory=list)
    # node, start and end of each interval that begins after that node's upgrade or rotation step, until the next.
    upgrade_stages: list[Json] = field(default_factory=list)
    # node, cause ("removed" or "downgraded") and exit_status (None if it kept running) of each node that must exit.
    required_exits: list[Json] = field(default_factory=list)
    # node, disk, time and is_ready of each restart beside a dead coordinator.
    restarts: list[Json] = field(default_factory=list)
    # The expected_voters and the actual voters after each demotion, promotion or change of the coordinators.
    memberships: list[Json] = field(default_factory=list)
    # The time at which every coordinator had stopped, before each `mergeq cluster recover`.
    recovery_times: list[float] = field(default_factory=list)
    # The time from which each worker name had no valid token.
    revocation_times: dict[str, float] = field(default_factory=dict)
    # name, ticket, url, is_interrupted and exit_status of each `mergeq job`, and the launcher's max_jobs.
    jobs: list[Json] = field(default_factory=list)
    max_jobs: int = 0
    # number, kind, the approved commit that may land (or None), and the final is_merged, has_label and comments.
    pull_requests: list[Json] = field(default_factory=list)
    # number, head, commit and the expected outcome of each merge on the host in shadow mode, oldest first.
    merges: list[Json] = field(default_factory=list)
    # The merges in GET /v1/shadow-report after the run.
    reported_merges: list[Json] = field(default_factory=list)
    # The refs, settings, comments and statuses on the host that the audit did not create, in shadow mode.
    host_writes: list[object] = field(default_factory=list)
    # The labels of each worker, if the mainline requires jobs.
    worker_labels: dict[str, list[str]] = field(default_factory=dict)
    # kind and is_reported of each problem that the audit caused.
    expected_problems: list[Json] = field(default_factory=list)
    # GET /v1/queue after the run.
    final_queue: Json = field(default_factory=dict)
    # The lines that the nodes logged at level ERROR.
    logged_errors: list[str] = field(default_factory=list)
    # start, end and exit_status of each `mergeq backup`.
    backups: list[Json] = field(default_factory=list)
    # The restore of the last backup: stop_time of the old coordinators, the command's report, the old epoch's
    # deliveries, the mainline's commit_count, and the stale_worker that ran until stale_worker_stop_time.
    restore: Json = field(default_factory=dict)
    # worker, start and end of each interval in which a worker was paused or dead.
    worker_outages: list[Json] = field(default_factory=list)
    # node, file_count and is_repaired (`git fsck` passed again) for each damage to a git mirror.
    mirror_repairs: list[Json] = field(default_factory=list)
    # Nodes that exited without a signal from the audit, and waits that timed out.
    liveness_errors: list[str] = field(default_factory=list)
    # Each coordinator's event log after the run.
    event_logs: list[list[Json]] = field(default_factory=list)
    # cursor, event and time of each event received during the run, by transport.
    deliveries: dict[str, list[Json]] = field(default_factory=dict)
    # Activity log lines, by worker or job.
    activity: dict[str, list[Json]] = field(default_factory=dict)
    # GET /v1/changes/{id} after the run, for every listed change.
    changes: dict[str, Json] = field(default_factory=dict)
    # The paths that a branch commit adds (files) and that its branch ancestors add (inherited_files), by commit id.
    branch_commits: dict[str, Json] = field(default_factory=dict)
    # The commit, start and end of each update of a branch, by branch.
    branch_updates: dict[str, list[Json]] = field(default_factory=dict)
    # What the build command recorded: build, job, change, files, has_token, exposures, start, end, exit_status, and
    # cache_writers, the builds whose files it found in $HOME.
    executions: list[Json] = field(default_factory=list)
    # The same for each check of the mainline that a CI job ran after a failed build. Its build has JOB_CHECK_SUFFIX.
    job_checks: list[Json] = field(default_factory=list)
    # The remote's mainline, oldest first: commit, parents, change, files, and the jobs that it requires.
    mainline: list[Json] = field(default_factory=list)
    # The reflog of the remote's mainline: commit, time.
    pushes: list[Json] = field(default_factory=list)
    # The refs that were ever pushed under refs/mergeq/changes/, by commit id, and those that exist after the run.
    pins: dict[str, list[str]] = field(default_factory=dict)
    remaining_pins: list[str] = field(default_factory=list)
    # Only the scenarios with several queues have the remaining fields. Their executions have build, files, start, end,
    # exit_status, passed_targets, and trees, the id of each target's tree.
    # By queue: the id_prefix of its changes, its pushes (time, old, new), and its mainline, oldest first (commit,
    # parents, trailers, and the object ids of its trees and files by path).
    queues: dict[str, Json] = field(default_factory=dict)
    # The pull requests: queue, number, kind, edits (the content by path, or None for a deletion), the expected outcome
    # ("landed", "failed", "open", or "one_of_two" with the same rivalry), and the final is_merged, has_label and
    # comment_count.
    proposals: list[Json] = field(default_factory=list)
    # run, queue, commit, parents, start (its push) and end (before its last status) of each run on the team's CI.
    ci_runs: list[Json] = field(default_factory=list)
    remaining_build_branches: list[str] = field(default_factory=list)
    # queue, hook and time of each push of a group during which the leader failed.
    interrupted_pushes: list[Json] = field(default_factory=list)
    # start and end of each period that a restore of the code host discarded, and the action of `mergeq rollback`.
    host_restores: list[Json] = field(default_factory=list)


def has_incident(queue: Json) -> bool:
    """Takes a response of GET /v1/queue."""
    is_broken = queue.get("mainline", {}).get("health") == "broken"
    return is_broken or "outage" in queue or bool(queue.get("quarantined_worker_count"))


def list_problem_kinds(queue: Json) -> list[str]:
    return [problem["kind"] for problem in queue.get("problems", [])]


def write_record(record: Record, path: Path) -> None:
    with gzip.open(path, "wt", encoding="utf-8", compresslevel=1) as file:
        file.write(json.dumps(vars(record)))


def read_record(path: Path) -> Record:
    with gzip.open(path, "rt", encoding="utf-8") as file:
        return Record(**json.load(file))
