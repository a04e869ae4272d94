"""P4. An entry is stamped before it commits, so progress is judged by what clients, workers and the remote saw."""

from audit.checks.history import CLOCK_TOLERANCE_S, History
from audit.checks.promises import Cases, Promise
from audit.record import Json

REFLOG_RESOLUTION_S = 1
DEFINITE_STATUSES = (200, 404, 409)


def list_quorum_requests(history: History) -> list[Json]:
    """A coordinator issues a session token by itself, without reading or changing the queue."""
    return [request for request in history.record.requests if request["operation"] != "open_session"]


def check_quorum_losses(history: History) -> Cases:
    record = history.record
    deliveries = [delivery for transport in record.deliveries.values() for delivery in transport]
    intent_times = {event["commit"]: event["time_s"] for event in reversed(history.select_events("landing_begun"))}
    landed_commits = {commit["commit"] for commit in record.mainline if commit["change"]}
    # Each effect has the time of its decision, the time by which it was observed, and its evidence.
    effects = [(delivery["event"]["time_s"], delivery["time"], delivery) for delivery in deliveries]
    effects += [(history.slot_funded[run["build"]]["time_s"], run["start"], run) for run in history.runs]
    effects += [
        (intent_times.get(push["commit"], push["time"]), push["time"] + REFLOG_RESOLUTION_S, push)
        for push in record.pushes
        if push["commit"] in landed_commits
    ]
    for loss in record.quorum_losses:
        for request in list_quorum_requests(history):
            if loss["start"] < request["start"] and request["end"] < loss["end"]:
                yield Promise.NO_QUORUM_REQUEST, request["status"] not in DEFINITE_STATUSES, request
        progress = [
            evidence
            for decided_s, observed_s, evidence in effects
            if loss["start"] + CLOCK_TOLERANCE_S < decided_s and observed_s < loss["end"]
        ]
        yield Promise.NO_QUORUM_PROGRESS, not progress, progress


def check_isolated_coordinators(history: History) -> Cases:
    for outage in history.record.minority_outages:
        for request in list_quorum_requests(history):
            is_during_outage = outage["start"] < request["start"] and request["end"] < outage["end"]
            if is_during_outage and request["node"] in outage["isolated_nodes"]:
                yield Promise.ISOLATED_REQUEST, request["status"] not in DEFINITE_STATUSES, request


CHECKS = [check_quorum_losses, check_isolated_coordinators]
