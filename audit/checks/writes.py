"""Compares the responses to submissions and cancellations with their effects."""

from audit.checks.history import History
from audit.checks.promises import Cases, Promise
from audit.record import Json


def list_expected_statuses(history: History, request: Json) -> list[int]:
    """Takes the submission of a stored id. If its branch moved during the request, both statuses are correct."""
    stored = history.record.changes[request["subject"]]
    updates = history.record.branch_updates.get(request["body"].get("ref"), [])
    earlier_updates = [update for update in updates if update["end"] < request["start"]]
    concurrent_updates = [update for update in updates[len(earlier_updates) :] if update["start"] < request["end"]]
    if possible_updates := earlier_updates[-1:] + concurrent_updates:
        return [200 if update["commit"] == stored["branch"]["commit"] else 409 for update in possible_updates]
    return [200] if request["body"].get("title", stored["title"]) == stored["title"] else [409]


def check_submissions(history: History) -> Cases:
    acknowledgement_times: dict[str, float] = {}
    for request in history.select_requests("submit"):
        change, status = request["subject"], request["status"]
        if status == 200:
            yield Promise.DURABLE, request["response"]["id"] in history.accepted, request
            acknowledgement_times.setdefault(request["response"]["id"], request["end"])
        is_repeat = acknowledgement_times.get(change, request["end"]) < request["start"]
        if change in history.record.changes and (status in (200, 409) or (is_repeat and status in (400, 404))):
            yield Promise.IDEMPOTENT, status in list_expected_statuses(history, request), request


def check_batches(history: History) -> Cases:
    for request in history.select_requests("submit_batch"):
        changes = request["body"]["changes"]
        ids = [change["id"] for change in changes]
        acceptable_ids = [change for change in ids if change != request["subject"]]
        if any(target.isspace() for change in changes for target in change["targets"]):
            yield Promise.BATCH, request["status"] != 200 and history.accepted.keys().isdisjoint(ids), request
        elif 200 <= request["status"] < 429:
            results = [(result["id"], "error" in result) for result in request["response"].get("results", [])]
            first, last = history.accepted[acceptable_ids[0]], history.accepted[acceptable_ids[-1]]
            entered_ids = [
                change
                for change, event in history.accepted.items()
                if first["cursor"] <= event["cursor"] <= last["cursor"] and event["time_s"] == first["time_s"]
            ]
            expected_results = [(change, change == request["subject"]) for change in ids]
            yield Promise.BATCH, results == expected_results and entered_ids == acceptable_ids, (entered_ids, request)


def check_cancellations(history: History) -> Cases:
    intent_members = {change for event in history.select_events("landing_begun") for change in event["changes"]}
    requested = {
        f"pr-{pull_request['number']}-1"
        for pull_request in history.record.pull_requests
        if pull_request["kind"].startswith("withdrawn")
    }
    for request in history.select_requests("cancel"):
        change, code = request["subject"], request["response"].get("code")
        requested.add(change)
        if code in (None, "change_final"):
            yield Promise.CANCEL, (history.get_final_state(change) == "cancelled") == (code is None), request
        elif code == "change_landing":
            yield Promise.CANCEL, change in intent_members, request

    previous_by_ref: dict[str, str] = {}
    for change, acceptance in history.accepted.items():
        if branch := history.record.changes.get(change, {}).get("branch"):
            previous = previous_by_ref.get(branch["ref"])
            if previous and history.resolved[previous]["time_s"] >= acceptance["time_s"]:
                requested.add(previous)
                is_superseded = history.resolved[previous]["time_s"] == acceptance["time_s"]
                yield Promise.SUPERSESSION, is_superseded or previous in intent_members, (previous, acceptance)
            previous_by_ref[branch["ref"]] = change
    for event in history.select_events("change_cancelled"):
        yield Promise.REQUESTED_CANCEL, event["change"] in requested, event


def check_errors(history: History) -> Cases:
    for request in history.record.requests:
        if request["operation"] == "forbidden" and request["status"]:
            yield Promise.ACCESS, request["status"] != 200, request
        if request["status"] >= 429:
            yield Promise.ERRORS, request["status"] != 500 and "retry_after_ms" in request["response"], request


CHECKS = [check_submissions, check_batches, check_cancellations, check_errors]
