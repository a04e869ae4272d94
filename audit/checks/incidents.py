"""The evidence that docs/operators/failures.md requires for a failure, and the recovery from incidents."""

from collections import defaultdict

from audit.checks.history import History
from audit.checks.promises import Cases, Promise
from audit.record import has_incident


def check_failure_evidence(history: History) -> Cases:
    passed_checks, failure_cursors = [], defaultdict(list)
    for build, funding in history.funded.items():
        result = history.finished[build]["result"]
        if (funding["kind"], result) == ("mainline_check", "passed"):
            passed_checks.append(funding)
        elif result == "failed" and "members" not in funding:
            failure_cursors[funding["head"]].append(funding["cursor"])
    for event in history.select_events("change_failed"):
        if event["reason"] == "build_failed":
            first_cursor = min(failure_cursors[event["change"]], default=event["cursor"])
            has_check = any(
                first_cursor < check["cursor"]
                and history.finished[check["build"]]["cursor"] < event["cursor"]
                and ("target" not in event or not {"*", event["target"]}.isdisjoint(check["targets"]))
                for check in passed_checks
            )
            yield Promise.CHECK_BEFORE_FAILURE, has_check, event


def compute_check_limit(budget: int) -> int:
    """Adds the checks for failures, for recovery, for quarantined workers, in advance, and after a direct push."""
    failure_check_limit = max(1, budget // 64, min(budget // 4, 12))
    return failure_check_limit + 2 * max(1, failure_check_limit // 3) + min(24, budget // 32) + 1


def check_running_checks(history: History) -> Cases:
    running: set[str] = set()
    max_budget = 0
    for event in history.events:
        max_budget = max(max_budget, event.get("budget", 0))
        if event.get("kind") == "mainline_check":
            running.add(event["build"])
            yield Promise.CHECK_LIMIT, len(running) <= compute_check_limit(max_budget), (len(running), event)
        elif event["type"] in ("build_cancel_requested", "build_finished"):
            running.discard(event["build"])


def check_quarantines(history: History) -> Cases:
    """A new session counts as the restart that ends a quarantine. That of a required job is named WORKER/JOB."""
    quarantined: set[str] = set()
    for event in history.slot_events:
        worker = event.get("worker", "")
        if event["type"] == "worker_quarantined":
            quarantined.add(worker)
        elif event["type"] in ("worker_reinstated", "session_opened"):
            quarantined = {name for name in quarantined if worker not in (name, name.partition("/")[0])}
        elif event["type"] == "build_funded" and {worker, f"{worker}/{event.get('job')}"} & quarantined:
            yield Promise.QUARANTINE, event["kind"] == "mainline_check", event


def check_recovery(history: History) -> Cases:
    queue = history.record.final_queue
    yield Promise.INCIDENT_RECOVERY, not has_incident(queue), queue


CHECKS = [check_failure_evidence, check_running_checks, check_quarantines, check_recovery]
