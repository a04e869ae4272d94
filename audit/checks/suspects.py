"""Held suspects, and changes that need an earlier change."""

from audit.checks.history import ABSENT, History
from audit.checks.promises import Cases, Promise
from audit.record import FINAL_TYPES

RELEASE_TIMEOUT_S = 2


def check_suspect_releases(history: History) -> Cases:
    hold_ends = history.select_events("change_released", *FINAL_TYPES)
    for hold in history.select_events("change_held"):
        if hold.get("reason") != "suspected":
            continue
        change, cursor = hold["change"], hold["cursor"]
        predecessors = history.order.list_predecessors(change, cursor - 1)
        verdicts = [history.resolved[other] for other in predecessors if history.share_target(change, other)]
        ready_s = max(map(history.get_delivery_time, [hold, *verdicts]))
        end = next((event for event in hold_ends if event["change"] == change and event["cursor"] > cursor), ABSENT)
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
