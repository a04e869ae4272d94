"""Compares each pull request's expected outcome with the mainlines, the code host and the cluster's verdicts."""

from collections import Counter, defaultdict
from itertools import pairwise

from audit.checks.promises import Cases, Promise
from audit.checks.queues.commits import get_change, hash_blob, list_differences
from audit.record import FINAL_TYPES, Json, Record


def index_landings(record: Record) -> dict[str, list[Json]]:
    """Returns the queue and the diff of each landed commit, by its change's id without the attempt."""
    landings = defaultdict(list)
    for name, queue in record.queues.items():
        for parent, commit in pairwise(queue["mainline"]):
            if change := get_change(commit):
                diff = list_differences(parent["files"], commit["files"])
                landings[change.rpartition("-")[0]].append({"queue": name, "diff": diff})
    return landings


def check_proposals(record: Record) -> Cases:
    landings_by_id, landing_counts = index_landings(record), Counter[str]()
    for proposal in record.proposals:
        landings = landings_by_id.pop(f"{record.queues[proposal['queue']]['id_prefix']}{proposal['number']}", [])
        evidence, expected = (len(landings), proposal), proposal["expected"]
        if expected == "one_of_two":
            landing_counts[proposal["rivalry"]] += len(landings)
        else:
            yield Promise.APPROVED_COMMIT, len(landings) == (expected == "landed"), evidence
        for landing in landings:
            yield Promise.OWN_QUEUE, landing["queue"] == proposal["queue"], evidence
            own_diff = {path: hash_blob(content) for path, content in proposal["edits"].items()}
            yield Promise.OWN_DIFF, landing["diff"] == own_diff, (landing, proposal)
        is_reported = proposal["is_merged"] == bool(landings)
        if not landings and expected != "open":
            is_reported = is_reported and proposal["comment_count"] > 0 and not proposal["has_label"]
        yield Promise.PULL_REQUEST_STATE, is_reported, evidence
    for rivalry, landing_count in landing_counts.items():
        yield Promise.APPROVED_COMMIT, landing_count == 1, f"{landing_count} pull requests of {rivalry} landed"
    yield Promise.APPROVED_COMMIT, not landings_by_id, f"no pull request explains {dict(landings_by_id)}"


def check_verdicts(record: Record) -> Cases:
    """A restored cluster does not know the changes that were queued and landed after its backup."""
    pushed = {get_change(commit): commit["commit"] for queue in record.queues.values() for commit in queue["mainline"]}
    for change, detail in record.changes.items():
        verdict = detail.get("verdict", {})
        commit = verdict.get("commit") if detail["state"] == "landed" else None
        if verdict.get("lost"):
            is_accepted = any(
                restore["action"] == "accept-loss" and restore["start"] < detail["resolved_at_ms"] / 1000
                for restore in record.host_restores
            )
            yield Promise.PUSHED_ONCE, is_accepted and change not in pushed, (change, verdict)
        else:
            yield Promise.PUSHED_ONCE, pushed.get(change) == commit, (change, verdict)
    if not record.restore:
        unknown_changes = pushed.keys() - record.changes.keys() - {""}
        yield Promise.DURABLE, not unknown_changes, unknown_changes


def check_events(record: Record) -> Cases:
    events = record.event_logs[0]
    yield Promise.SAME_EVENTS, all(log == events for log in record.event_logs), "the coordinators' logs differ"
    acceptance_counts = Counter(event["change"] for event in events if event["type"] == "change_accepted")
    verdict_counts = Counter(event["change"] for event in events if event["type"] in FINAL_TYPES)
    for change in acceptance_counts | verdict_counts:
        yield Promise.ONE_FINAL_STATE, acceptance_counts[change] == verdict_counts[change] == 1, change


def check_nodes(record: Record) -> Cases:
    yield Promise.LIVENESS, not record.liveness_errors, record.liveness_errors
    yield Promise.PROBLEM, not record.final_queue["problems"], record.final_queue["problems"]
    differences = [line for line in record.logged_errors if "digest" in line.lower()]
    yield Promise.SAME_STATE, not differences, differences


CHECKS = [check_proposals, check_verdicts, check_events, check_nodes]
