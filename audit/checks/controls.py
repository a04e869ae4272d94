"""Budget changes, pauses, drains and holds."""

from itertools import zip_longest

from audit.checks.history import History, get_members
from audit.checks.promises import Cases, Promise
from audit.record import CONTROL_OPERATIONS, CONTROL_TYPES, Json

PROBED_HOLD_REASONS = ("unverified", "suspected", "prerequisite_held", "parent_held")
EXPECTED_CODES = {"repeated_control": None, "stale_control": "stale_control", "unversioned_control": "invalid_request"}


def get_control(event: Json) -> tuple[str, str]:
    """Returns the operation and the subject of the request that causes the event."""
    if event["type"] == "budget_changed":
        return "budget", str(event["budget"])
    if event["type"] == "worker_drain_changed":
        return "drain" if event["drained"] else "undrain", event["worker"]
    return "pause" if event["type"] == "landing_paused" else "resume", ""


def check_control_order(history: History) -> Cases:
    requests = history.select_requests(*CONTROL_OPERATIONS)
    events = [event for event in history.select_events(*CONTROL_TYPES) if event is not history.restore_pause]
    acknowledged = [(request["operation"], request["subject"]) for request in requests if request["status"] == 200]
    for expected, actual in zip_longest(acknowledged, map(get_control, events)):
        yield Promise.CONTROL_ONCE, expected == actual, f"acknowledged {expected}, applied {actual}"


def check_control_effects(history: History) -> Cases:
    # By the type that starts an interval: the promise, the type that it forbids, and the type that ends it.
    rules = {
        "landing_paused": (Promise.PAUSE, history.landing_type, "landing_resumed"),
        "worker_drain_changed": (Promise.DRAIN, "build_funded", "worker_drain_changed"),
        "change_held": (Promise.HOLD, "build_funded", "change_released"),
    }
    for start in history.select_events(*rules):
        if start.get("drained") is False or start.get("allow_urgent"):
            continue
        promise, forbidden_type, end_type = rules[start["type"]]
        subject = start.get("worker") or start.get("change")
        later_events = (
            event
            for event in (history.slot_events if promise == Promise.DRAIN else history.events)
            if event["cursor"] > start["cursor"]
            and event["type"] in (forbidden_type, end_type)
            and (subject is None or subject in (event.get("worker"), event.get("change"), *get_members(event)))
            and not (start.get("reason") in PROBED_HOLD_REASONS and "members" in event and event["kind"] == "probe")
        )
        next_event = next(later_events, None)
        yield promise, next_event is None or next_event["type"] == end_type, (start, next_event)


def list_expected_codes(history: History, request: Json) -> list[str | None]:
    """A recovery since the last applied control makes the version of a repetition stale."""
    code = EXPECTED_CODES[request["operation"]]
    if request["operation"] != "repeated_control":
        return [code]
    control_times = (event["time_s"] for event in history.select_events(*CONTROL_TYPES))
    last_control_s = max((time_s for time_s in control_times if time_s < request["start"]), default=0)
    for opening, _ in history.recovery_placeholders:
        if last_control_s < opening["time_s"] < request["end"]:
            is_concurrent = history.get_delivery_time(opening) > request["start"]
            return [code, "stale_control"] if is_concurrent else ["stale_control"]
    return [code]


def check_control_versions(history: History) -> Cases:
    """check_control_order requires that none of these requests has an effect."""
    for request in history.select_requests(*EXPECTED_CODES):
        if 0 < request["status"] < 429:
            is_expected = request["response"].get("code") in list_expected_codes(history, request)
            yield Promise.CONTROL_VERSION, is_expected, request


CHECKS = [check_control_order, check_control_effects, check_control_versions]
