"""P6 and the cancellations of P5."""

from collections import Counter

from audit.checks.history import History, get_members
from audit.checks.promises import Cases, Promise
from audit.record import FINAL_TYPES, Json

MAX_BUILDS_PER_PATH = {"speculative": 1, "hedge": 4, "probe": 1}


def check_releases(history: History) -> Cases:
    funded, finished = (
        Counter(event.get("run", event["build"]) for event in history.select_events(*types))
        for types in (("build_funded", "job_started"), ("build_finished", "job_finished"))
    )
    for build in funded | finished:
        evidence = f"{build} was funded {funded[build]} times and released {finished[build]} times"
        yield Promise.NO_LEAK, funded[build] == finished[build] == 1, evidence


def check_starts(history: History) -> Cases:
    for runs in (history.runs, history.record.executions):
        for build, start_count in Counter(run["build"] for run in runs).items():
            run, funding = history.run_by_build.get(build), history.slot_funded[build]
            is_funded = run is not None and all(run[key] == funding.get(key) for key in ("session", "worker"))
            yield Promise.ONE_START, start_count == 1 and is_funded, f"{build} started {start_count} times: {funding}"


def get_path_key(build: Json) -> tuple[object, ...]:
    """Omits assumes_not_landed: a build assumes that of every dependency that it lacks, also after a move."""
    return (build.get("members", build["head"]), build["kind"], set(build["assumes_landed"]))


def is_group_probe(funding: Json) -> bool:
    """Such a build may have held changes, and any other pending ones."""
    return "members" in funding and funding["kind"] == "probe"


def check_funding(history: History, running: dict[str, Json], event: Json) -> Cases:
    duplicates = [build for build, other in running.items() if get_path_key(other) == get_path_key(event)]
    if event["kind"] != "mainline_check":
        yield (Promise.NO_DUPLICATE, len(duplicates) < MAX_BUILDS_PER_PATH[event["kind"]], (duplicates, event))
    members, cursor = set(get_members(event)), event["cursor"]
    pending = set(history.order.list_queued(cursor))
    allowed = set(history.order.list_predecessors(event["head"], cursor))
    if is_group_probe(event):
        allowed = pending = pending | history.order.get_held(cursor)
    ancestors = pending.intersection(ancestor for member in members for ancestor in history.list_ancestors(member))
    yield (Promise.BUILD_CONTENT, ancestors - members <= set(event["assumes_landed"]) <= allowed - members, event)


def is_group_refuted(history: History, funding: Json, event: Json) -> bool:
    change, members = event["change"], funding["members"]
    if event["type"] == "change_landed":
        is_omitted = change in funding["assumes_not_landed"]
        return members == [change] or (is_omitted and any(history.share_target(change, other) for other in members))
    is_in_tree = change in (*members, *funding["assumes_landed"])
    return is_in_tree and (event["type"] in FINAL_TYPES or not is_group_probe(funding))


def is_refuted(history: History, funding: Json, event: Json) -> bool:
    if "members" in funding:
        return is_group_refuted(history, funding, event)
    head, change = funding["head"], event["change"]
    if event["type"] == "change_moved":
        if change not in (head, *funding["assumes_landed"]):
            return False
        cursor = history.get_commit_end(event)
        included = set(funding["assumes_landed"]).intersection(history.order.list_queued(cursor))
        return not included.issubset(history.order.list_predecessors(head, cursor))
    if event["type"] == "change_landed":
        return change == head or (funding["kind"] != "probe" and change in funding["assumes_not_landed"])
    return change in (head, *funding["assumes_landed"])


def check_running_builds(history: History) -> Cases:
    """Replays the builds that are not cancelling, and removes each assumption once it has held."""
    running: dict[str, Json] = {}
    for event in history.events:
        if event["type"] == "build_funded":
            yield from check_funding(history, running, event)
            running[event["build"]] = dict(event)
        elif event["type"] in ("build_cancel_requested", "build_finished"):
            running.pop(event["build"], None)
        elif event["type"] in (*FINAL_TYPES, "change_held", "change_moved"):
            for build, funding in running.items():
                if is_refuted(history, funding, event):
                    end_s = min(history.cancel_requested[build]["time_s"], history.finished[build]["time_s"])
                    yield (Promise.REFUTED, end_s == event["time_s"], (build, end_s, event))
                if event["type"] in FINAL_TYPES or (event["type"] == "change_held" and not is_group_probe(funding)):
                    for key in {"assumes_landed", "assumes_not_landed", "members"}.intersection(funding):
                        funding[key] = [change for change in funding[key] if change != event["change"]]


CHECKS = [check_releases, check_starts, check_running_builds]
