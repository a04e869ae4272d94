"""P2, from the event log and the workers' activity logs."""

from audit.checks.history import History, get_members
from audit.checks.promises import Cases, Promise
from audit.record import Json

NO_BUILD = "b0"


def is_reconciled(history: History, landing: Json) -> bool:
    """The restore discarded such a landing's build, so check_restored_landings checks it."""
    return landing["change"] in history.reconciled_changes and landing["build"] == NO_BUILD


def is_supported_by_build(history: History, landing: Json) -> bool:
    funding, finish = (history.funded[landing.get("build", "")], history.finished[landing.get("build", "")])
    members = get_members(funding)
    return (
        landing["change"] in members
        and all(history.landed[member]["time_s"] <= landing["time_s"] for member in members)
        and funding["kind"] in ("speculative", "hedge")
        and finish["result"] == "passed"
        and finish["cursor"] < landing["cursor"]
        and all(history.landed[change]["cursor"] < landing["cursor"] for change in funding["assumes_landed"])
        and all(
            history.landed[change]["cursor"] > landing["cursor"]
            for change in funding["assumes_not_landed"]
            if "members" not in funding or history.share_target(change, landing["change"])
        )
    )


def check_landing_rule(history: History) -> Cases:
    for event in history.select_events("change_landed"):
        change, cursor = event["change"], event["cursor"] - 1
        if not is_reconciled(history, event):
            parent = history.accepted[change].get("parent")
            predecessors = history.order.list_predecessors(change, cursor)
            is_unblocked = (
                change in history.order.list_queued(cursor)
                and not any(history.share_target(change, other) for other in predecessors)
                and (not parent or history.landed[parent]["cursor"] < event["cursor"])
            )
            yield Promise.PASSING_BUILD, is_unblocked and is_supported_by_build(history, event), event


def check_worker_tree(history: History, landing: Json, run: Json | None, mainline: list[str]) -> Cases:
    change = landing["change"]
    members = get_members(history.funded[landing.get("build", "")])
    if run and run["result"] == "passed" and change in members and run["tree"][-len(members) :] == members:
        funding_cursor = history.slot_funded[run["build"]]["cursor"]
        landed_since_funding = {other for other in mainline if history.landed[other]["cursor"] > funding_cursor}
        missing = [other for other in landed_since_funding - set(run["tree"]) if history.share_target(change, other)]
        extra = set(run["tree"][: -len(members)]) - set(mainline)
        yield (Promise.WORKER_TREE, not missing and not extra, f"missing {missing}, extra {extra}: {landing}")
    elif not is_reconciled(history, landing):
        yield Promise.WORKER_TREE, False, (landing, run)


def check_worker_trees(history: History) -> Cases:
    mainline: list[str] = []
    for event in history.select_events("change_landed"):
        yield Promise.LINEAR, event["mainline_index"] == len(mainline), event
        for slot in history.list_deciding_slots(event.get("build", "")):
            yield from check_worker_tree(history, event, history.run_by_build.get(slot), mainline)
        mainline.append(event["change"])


CHECKS = [check_landing_rule, check_worker_trees]
