"""P4. An entry is stamped before it commits, so progress is judged by what clients, workers and the remote saw."""

from audit.checks.history import CLOCK_TOLERANCE_S, History
from audit.checks.promises import Cases, Promise

REFLOG_RESOLUTION_S = 1


def check_quorum_losses(history: History) -> Cases:
    record = history.record
    deliveries = [delivery for transport in record.deliveries.values() for delivery in transport]
    intent_times = {event["commit"]: event["time_s"] for event in reversed(history.select_events("landing_begun"))}
    landed_commits = {commit["commit"] for commit in record.mainline if commit["change"]}
    # Each effect has the time of its decision, the time by which it was observed, and its evidence.
    effects = [(delivery["event"]["time_s"], delivery["time"], delivery) for delivery in deliveries]
    effects += [(history.funded[run["build"]]["time_s"], run["start"], run) for run in history.runs]
    effects += [
        (intent_times.get(push["commit"], push["time"]), push["time"] + REFLOG_RESOLUTION_S, push)
        for push in record.pushes
        if push["commit"] in landed_commits
    ]
    for loss in record.quorum_losses:
        for request in record.requests:
            if loss["start"] < request["start"] and request["end"] < loss["end"]:
                yield Promise.NO_QUORUM_REQUEST, request["status"] not in (200, 404, 409), request
        progress = [
            evidence
            for decided_s, observed_s, evidence in effects
            if loss["start"] + CLOCK_TOLERANCE_S < decided_s and observed_s < loss["end"]
        ]
        yield Promise.NO_QUORUM_PROGRESS, not progress, progress


CHECKS = [check_quorum_losses]
