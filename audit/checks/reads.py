"""Checks that reads are linearizable, with the final event log as the order of writes."""

import math
from bisect import bisect_left, bisect_right
from itertools import accumulate

from audit.checks.history import History
from audit.checks.promises import Cases, Promise
from audit.record import Json


def list_observed_changes(request: Json) -> list[Json]:
    if request["status"] != 200 or request["operation"] not in ("read_change", "cancel", "list"):
        return []
    return request["response"].get("changes", [request["response"]])


def get_cursor_range(history: History, request: Json) -> tuple[float, float]:
    """Returns the shortest and the longest prefix of the log that can explain the response."""
    response = request["response"]
    ranges = [(0, math.inf)]
    if "event_cursor" in response:
        ranges.append((response["event_cursor"], response["event_cursor"]))
    elif (request["operation"], request["status"]) == ("submit", 200):
        ranges.append((history.accepted[response["id"]]["cursor"], math.inf))
    elif (request["operation"], request["status"]) == ("read_change", 404):
        ranges.append((0, history.accepted[request["subject"]]["cursor"] - 1))
    for change in list_observed_changes(request):
        accepted, resolved = history.accepted[change["id"]]["cursor"], history.resolved[change["id"]]["cursor"]
        ranges.append((accepted, resolved - 1) if change["state"] == "pending" else (resolved, math.inf))
    return max(lower for lower, _ in ranges), min(upper for _, upper in ranges)


def check_real_time_order(history: History) -> Cases:
    requests = sorted(history.requests, key=lambda request: request["end"])
    ranges = [get_cursor_range(history, request) for request in requests]
    ends = [request["end"] for request in requests]
    observed_cursors = list(accumulate((lower for lower, _ in ranges), max, initial=0.0))
    for request, (lower, upper) in zip(requests, ranges):
        if upper < math.inf:
            observed = max(lower, observed_cursors[bisect_left(ends, request["start"])])
            yield Promise.FRESH_READ, observed <= upper, (f"saw cursor {upper} after {observed}", request)


def is_in_list_order(history: History, request: Json, changes: list[Json]) -> bool:
    ids = [change["id"] for change in changes]
    pending = [change["id"] for change in changes if change["state"] == "pending"]
    final = sorted(set(ids) - set(pending), key=lambda change: -history.resolved[change]["cursor"])
    queued = [change["id"] for change in changes if change["state"] == "pending" and "hold_reason" not in change]

    def is_queue_prefix_at(cursor: int) -> bool:
        unlisted_holds = history.order.get_held(cursor) & history.changes_with_unlisted_holds
        prefix = [change for change in queued if change not in unlisted_holds]
        return history.order.list_queued(cursor)[: len(prefix)] == prefix

    cursors = history.get_possible_cursors(request["start"], request["end"])
    is_queue_prefix = request["operation"] != "list" or any(map(is_queue_prefix_at, cursors))
    return ids == pending + final and is_queue_prefix


def check_response_content(history: History) -> Cases:
    cursors = {
        state: [event["cursor"] for event in history.select_events(f"change_{state}")]
        for state in ("accepted", "landed", "failed", "cancelled")
    }
    for request in history.record.requests:
        response = request["response"]
        if "event_cursor" in response:
            counts = {f"{state}_count": bisect_right(cursors[state], response["event_cursor"]) for state in cursors}
            counts["pending_count"] = counts.pop("accepted_count") - sum(counts.values())
            yield Promise.RESPONSE_CONTENT, counts.items() <= response.items(), (counts, request)
        elif changes := list_observed_changes(request):
            states_match = all(
                change["state"] in ("pending", history.get_final_state(change["id"])) for change in changes
            )
            yield Promise.RESPONSE_CONTENT, states_match and is_in_list_order(history, request, changes), request
    for change, exit_status in history.record.exit_statuses.items():
        expected_status = {"landed": 0, "failed": 1, "cancelled": 1}.get(history.get_final_state(change))
        yield Promise.RESPONSE_CONTENT, exit_status in (expected_status, 3), f"{change}: exit status {exit_status}"


def check_build_states(history: History) -> Cases:
    for change in history.record.changes.values():
        for build in change["builds"]:
            finish = history.finished[build["id"]]
            expected_result = finish["result"] if finish["cursor"] < history.resolved[change["id"]]["cursor"] else None
            yield Promise.BUILD_STATE, (build["state"], build.get("result")) == ("finished", expected_result), build


def check_event_logs(history: History) -> Cases:
    expected_events, *other_logs = history.record.event_logs
    for node, events in enumerate(other_logs, 2):
        yield Promise.SAME_EVENTS, events == expected_events, f"coordinator-{node} differs from coordinator-1"
    for transport, deliveries in history.record.deliveries.items():
        for index, delivery in enumerate(deliveries):
            is_expected = delivery["cursor"] == index + 1 and [delivery["event"]] == expected_events[index : index + 1]
            yield Promise.SAME_EVENTS, is_expected, (transport, delivery)


CHECKS = [check_real_time_order, check_response_content, check_build_states, check_event_logs]
