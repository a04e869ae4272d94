"""Backups, and the boundary between the epochs of a restore."""

from collections import Counter
from itertools import pairwise

from audit.checks.discarded_period import get_restored_backup
from audit.checks.history import CLOCK_TOLERANCE_S, History, get_members, list_runs
from audit.checks.promises import Cases, Promise
from audit.checks.repository import select_files


def check_backups(history: History) -> Cases:
    record, event_count = history.full_record, history.restored_event_count
    for backup in record.backups:
        yield Promise.BACKUP, backup["exit_status"] == 0 or history.overlaps_coordinator_fault(backup), backup
    if not record.restore:
        return
    backup, report = get_restored_backup(record), record.restore["report"]
    for deliveries in record.restore["deliveries"].values():
        for first_lost in deliveries[event_count : event_count + 1]:
            yield Promise.BACKUP, first_lost["time"] > backup["start"], (backup, first_lost)
            is_reported = first_lost["time"] > report["lost_since_ms"] / 1000 - CLOCK_TOLERANCE_S
            yield Promise.RESTORE_REPORT, is_reported, (report["lost_since_ms"], first_lost)
    pending_changes = [
        change
        for change, event in history.accepted.items()
        if event["cursor"] <= event_count < history.resolved[change]["cursor"]
    ]
    yield Promise.RESTORE_REPORT, sorted(report["pending_changes"]) == sorted(pending_changes), pending_changes


def check_epochs(history: History) -> Cases:
    record = history.full_record
    if not (restore := record.restore):
        return
    new_events = history.events[history.restored_event_count :]
    new_sessions = {event["session"]: event for event in new_events if event["type"] == "session_opened"}
    for event in new_sessions.values():
        is_stale = event["worker"] == restore["stale_worker"] and event["time_s"] < restore["stale_worker_stop_time"]
        yield Promise.EPOCH, not is_stale, event
    fundings = [event for event in new_events if event["type"] in ("build_funded", "job_started")]
    new_builds = {event.get("run", event["build"]): event for event in fundings}
    first_funding_s = min(map(history.get_delivery_time, new_builds.values()), default=0)
    delay_s = first_funding_s - restore["stop_time"]
    min_delay_s = record.settings["lease_duration"] + record.settings["lease_margin"]
    yield Promise.EPOCH, delay_s >= min_delay_s, f"funding resumed after {delay_s:.3f} s, expected {min_delay_s} s"
    runs = [run for worker, lines in record.activity.items() for run in list_runs(worker, lines)]
    old_builds = {
        run["build"] for run in runs if run["session"] not in new_sessions or run["start"] < restore["stop_time"]
    }
    for run in runs + record.executions:
        if run["build"] in old_builds:
            evidence = f"{run['build']} of the old epoch ran until {run['end']}; funding resumed at {first_funding_s}"
            yield Promise.EPOCH, run["build"] not in new_builds and run["end"] < first_funding_s, evidence


def check_restored_landings(history: History) -> Cases:
    record = history.full_record
    push_counts = Counter(commit["change"] for commit in record.mainline)
    for parent, commit in pairwise(history.commits_before_restore):
        change = commit["change"]
        if not change or history.landed[change]["cursor"] <= history.restored_event_count:
            continue
        targets = [path.split("/")[0] for path in set(commit["files"]) ^ set(parent["files"])]
        has_passed = any(
            (execution["change"], execution["exit_status"]) == (change, 0)
            and select_files(execution["files"], targets) == select_files(commit["files"], targets)
            for execution in record.executions
        )
        has_expected_state = (change in history.landed) == (change in history.reconciled_changes)
        evidence = f"{change}: passed {has_passed}, {push_counts[change]} commits, {history.get_final_state(change)}"
        yield Promise.RESTORED_LANDING, has_passed and has_expected_state and push_counts[change] == 1, evidence


def check_confirmations(history: History) -> Cases:
    if not (restore := history.full_record.restore):
        return
    unconfirmed_changes = set(restore["report"]["pending_changes"])
    for event in history.events[history.restored_event_count :]:
        if event["type"] == "changes_confirmed":
            unconfirmed_changes -= set(event["changes"])
        elif event["type"] in ("build_funded", "landing_begun"):
            changes = event.get("changes") or [*get_members(event), *event.get("assumes_landed", [])]
            yield (Promise.RESTORE_CONFIRMATION, unconfirmed_changes.isdisjoint(changes), event)


def check_restored_reads(history: History) -> Cases:
    for request in history.select_requests("read_restored_queue"):
        if request["status"] == 200:
            cursor = request["response"]["event_cursor"]
            types = {event["type"] for event in history.events[history.restored_event_count : cursor]}
            is_paused = "landing_pause" in request["response"] and history.landing_type not in types
            yield (
                Promise.RESTORE_PAUSE,
                is_paused and not request["response"]["landing_pause"].get("allow_urgent"),
                request,
            )
    for request in history.select_requests("read_new_cursor"):
        yield Promise.RESTORE_CURSOR, not 400 <= request["status"] < 429, request
    for request in history.select_requests("read_old_cursor"):
        if 0 < request["status"] < 429:
            cursor, response = int(request["subject"]), request["response"]
            if cursor > history.restored_event_count:
                yield Promise.RESTORE_CURSOR, response.get("code") == "cursor_expired", request
            else:
                expected_events = history.record.event_logs[0][cursor : cursor + 1]
                yield Promise.RESTORE_CURSOR, response.get("events") == expected_events, request


CHECKS = [check_backups, check_epochs, check_restored_landings, check_confirmations, check_restored_reads]
