"""Each push and commit of each mainline."""

from itertools import pairwise

from audit.checks.promises import Cases, Promise
from audit.checks.queues.commits import get_change, is_untested, list_differences
from audit.record import Json, Record


def check_pushes(record: Record) -> Cases:
    """A restore of the host may discard a push. If the queue reported that landing, check_verdicts requires it back."""
    for name, queue in record.queues.items():
        indexes = {commit["commit"]: index for index, commit in enumerate(queue["mainline"])}
        for push in queue["pushes"]:
            is_discarded = any(restore["start"] < push["time"] < restore["end"] for restore in record.host_restores)
            if is_discarded and push["new"] not in indexes:
                continue
            is_forward = push["new"] in indexes and indexes.get(push["old"], -1) < indexes[push["new"]]
            yield (
                Promise.NO_OVERWRITE,
                is_forward and (push["old"] in indexes or not int(push["old"], 16)),
                (name, push),
            )
            if is_forward and is_untested(queue["mainline"][indexes[push["new"]]]):
                yield Promise.WHOLE_GROUP, False, f"{name}: {push} ended within a group"


def check_tested_trees(record: Record, base: Json, commits: list[Json], push_time: float) -> Cases:
    """commits landed on base from one build. A target that this build skipped must have passed in another."""
    changes, trees = [get_change(commit) for commit in commits], commits[-1]["trees"]
    targets = {
        target for old, new in pairwise([base, *commits]) for target in list_differences(old["trees"], new["trees"])
    }
    executions = [execution for execution in record.executions if execution["end"] < push_time]
    has_passing_build = any(
        execution["exit_status"] == 0 and all(execution["trees"].get(target) == trees[target] for target in targets)
        for execution in executions
    )
    yield Promise.PASSING_BUILD, has_passing_build, f"no build passed with the trees of {changes} on {targets}"
    for target in targets:
        has_passed = any(
            target in execution["passed_targets"] and execution["trees"][target] == trees[target]
            for execution in executions
        )
        yield Promise.TESTED_FILES, has_passed, f"{changes}: no build passed {target} at {trees[target]}"


def check_landings(record: Record) -> Cases:
    for queue in record.queues.values():
        mainline, members = queue["mainline"], []
        indexes = {commit["commit"]: index for index, commit in enumerate(mainline)}
        for index, commit in enumerate(mainline):
            if not get_change(commit):
                continue
            members.append(commit)
            if is_untested(commit):
                continue
            if len(members) > 1:
                builds = {tuple(member["trailers"].get("Mergeq-Build", [])) for member in members}
                yield Promise.WHOLE_GROUP, len(builds) == 1 and () not in builds, (get_change(commit), builds)
            push_time = min(
                (push["time"] for push in queue["pushes"] if indexes.get(push["new"], -1) >= index), default=0
            )
            yield from check_tested_trees(record, mainline[index - len(members)], members, push_time)
            members = []


CHECKS = [check_pushes, check_landings]
