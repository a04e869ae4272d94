"""Budget changes, pauses, drains and holds."""

from itertools import zip_longest

from audit.checks.history import History
from audit.checks.promises import Cases, Promise
from audit.record import CONTROL_OPERATIONS, CONTROL_TYPES, Json


def get_control(event: Json) -> tuple[str, str]:
    """Returns the operation and the subject of the request that causes the event."""
    if event["type"] == "budget_changed":
        return "budget", str(event["budget"])
    if event["type"] == "worker_drain_changed":
        return "drain" if event["drained"] else "undrain", event["worker"]
    return "pause" if event["type"] == "landing_paused" else "resume", ""


def check_control_order(history: History) -> Cases:
    requests = history.select_requests(*CONTROL_OPERATIONS)
    events = history.select_events(*CONTROL_TYPES)
    acknowledged = [(request["operation"], request["subject"]) for request in requests if request["status"] == 200]
    for expected, actual in zip_longest(acknowledged, map(get_control, events)):
        yield Promise.CONTROL_ONCE, expected == actual, f"acknowledged {expected}, applied {actual}"


def check_control_effects(history: History) -> Cases:
    landing_type = "landing_begun" if history.record.mode == "git" else "change_landed"
    # By the type that starts an interval: the promise, the type that it forbids, and the type that ends it.
    rules = {
        "landing_paused": (Promise.PAUSE, landing_type, "landing_resumed"),
        "worker_drain_changed": (Promise.DRAIN, "build_funded", "worker_drain_changed"),
        "change_held": (Promise.HOLD, "build_funded", "change_released"),
    }
    for start in history.select_events(*rules):
        if start.get("drained") is False:
            continue
        promise, forbidden_type, end_type = rules[start["type"]]
        subject = start.get("worker") or start.get("change")
        later_events = (
            event
            for event in history.events[start["cursor"] :]
            if event["type"] in (forbidden_type, end_type)
            and (subject is None or subject in (event.get("worker"), event.get("change"), event.get("head")))
        )
        next_event = next(later_events, None)
        yield promise, next_event is None or next_event["type"] == end_type, (start, next_event)


CHECKS = [check_control_order, check_control_effects]
