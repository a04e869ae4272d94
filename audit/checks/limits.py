"""Limits on sizes and on the number of pending changes."""

import re
from collections import defaultdict
from itertools import accumulate

from audit.checks.history import History
from audit.checks.promises import Cases, Promise
from audit.record import FINAL_TYPES, Json


def check_size_limits(history: History) -> Cases:
    for request in (request for request in history.record.requests if "limit" in request):
        evidence = {key: value for key, value in request.items() if key != "body"}
        if request["size"] <= request["limit"]:
            yield Promise.SIZE_LIMIT, request["status"] == 200, evidence
        else:
            numbers = re.findall(r"\d+", request["response"].get("message", "").replace(",", ""))
            is_refused = request["status"] in (400, 413) and str(request["limit"]) in numbers
            yield Promise.SIZE_LIMIT, is_refused and request["subject"] not in history.accepted, evidence


def list_submitted_ids(request: Json) -> list[str]:
    if request["operation"] == "submit":
        return [request["subject"]]
    return [change["id"] for change in request["body"]["changes"]]


def check_pending_limit(history: History) -> Cases:
    if not (limit := history.record.settings.get("max_pending_changes")):
        return
    increments = ((event["type"] == "change_accepted") - (event["type"] in FINAL_TYPES) for event in history.events)
    pending_counts = list(accumulate(increments, initial=0))
    attempts_by_change = defaultdict(list)
    for request in history.select_requests("submit", "submit_batch"):
        for change in list_submitted_ids(request):
            attempts_by_change[change].append(request)

    for change, attempts in attempts_by_change.items():
        acceptance = history.accepted[change]
        # The starts of the attempts that may have taken effect.
        starts = [request["start"] for request in attempts if not 400 <= request["status"] < 500]
        if starts and change in history.accepted:
            first_cursor = history.get_possible_cursors(min(starts), min(starts)).start
            min_count = min(pending_counts[first_cursor : acceptance["cursor"]], default=limit)
            yield Promise.PENDING_LIMIT, min_count < limit, f"{change} entered with {min_count} or more pending"
        for request in (request for request in attempts if request["response"].get("code") == "queue_full"):
            is_retry = history.get_delivery_time(acceptance) < request["start"]
            has_effect = change in history.accepted and not starts
            yield Promise.FULL_QUEUE, not has_effect and not (is_retry and request["operation"] == "submit"), request
            cursors = history.get_possible_cursors(min([request["start"], *starts]), request["end"])
            max_count = max(pending_counts[cursors.start : cursors.stop])
            is_full = max_count + len(list_submitted_ids(request)) > limit
            yield Promise.PENDING_LIMIT, is_full, (f"refused with {max_count} or fewer pending", request)


CHECKS = [check_size_limits, check_pending_limit]
