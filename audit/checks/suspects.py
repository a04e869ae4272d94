"""Held suspects, and changes that need an earlier change."""

from audit.checks.history import ABSENT, History
from audit.checks.promises import Cases, Promise
from audit.record import FINAL_TYPES, Json

RELEASE_TIMEOUT_S = 2


def check_suspect_releases(history: History) -> Cases:
    """A conflicting change that is already held counts as a former dependency until its own hold ends."""
    hold_ends = history.select_events("change_released", *FINAL_TYPES)

    def find_hold_end(change: str, cursor: int) -> Json:
        return next((event for event in hold_ends if event["change"] == change and event["cursor"] > cursor), ABSENT)

    for hold in history.select_events("change_held"):
        if hold.get("reason") != "suspected":
            continue
        change, cursor = hold["change"], hold["cursor"]
        awaited = {other: history.resolved[other] for other in history.order.list_predecessors(change, cursor - 1)}
        awaited |= {other: find_hold_end(other, cursor) for other in history.order.get_held(cursor) - {change}}
        events = [event for other, event in awaited.items() if history.share_target(change, other)]
        ready_s, end = max(map(history.get_delivery_time, [hold, *events])), find_hold_end(change, cursor)
        if not history.overlaps_coordinator_fault({"start": ready_s, "end": ready_s + RELEASE_TIMEOUT_S}):
            yield Promise.SUSPECT_RELEASE, end["time_s"] <= ready_s + RELEASE_TIMEOUT_S, (hold, ready_s, end)


def check_prerequisites(history: History) -> Cases:
    prerequisites = {
        request["subject"]: defect["without"]
        for request in history.select_requests("submit")
        for defect in request["body"].get("simulation", {}).get("defects", [])
        if "without" in defect
    }
    for change, prerequisite in prerequisites.items():
        if prerequisite in history.landed:
            evidence = (history.resolved[change], history.landed[prerequisite])
            yield Promise.PREREQUISITE, history.get_final_state(change) != "failed", evidence


CHECKS = [check_suspect_releases, check_prerequisites]
