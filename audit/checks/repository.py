"""Compares the git remote with the log and with the files that the build command saw."""

from itertools import pairwise, zip_longest

from audit.checks.history import History
from audit.checks.promises import Cases, Promise


def select_files(paths: list[str], targets: list[str]) -> set[str]:
    return {path for path in paths if "*" in targets or path.split("/")[0] in targets}


def check_mainline(history: History) -> Cases:
    record = history.record
    if record.mode != "git":
        return
    pushed = [(commit["change"], commit["commit"]) for commit in record.mainline if commit["change"]]
    landed = [(change, record.changes[change].get("verdict", {}).get("commit")) for change in history.landed]
    for expected, actual in zip_longest(landed, pushed):
        yield Promise.PUSHED_ONCE, expected == actual, f"the queue has {expected}, the remote has {actual}"
    indexes = {commit["commit"]: index for index, commit in enumerate(record.mainline)}
    for old, new in pairwise(push["commit"] for push in record.pushes):
        yield Promise.NO_OVERWRITE, 0 <= indexes.get(old, -1) <= indexes.get(new, -1), f"{old} was replaced by {new}"


def check_pins(history: History) -> Cases:
    """Each interrupted attempt leaves a further pin until that expires. A change that fails at once needs none."""
    record = history.record
    interrupted = {
        request["subject"]
        for request in history.select_requests("submit")
        if request["response"].get("code") in ("no_response", "unavailable")
    }
    for change, detail in record.changes.items():
        # Only the audit's own remote records the creation of pins.
        if "branch" not in detail or record.pull_requests:
            continue
        pins = set(record.pins.get(detail["branch"]["commit"], []))
        verdict = history.resolved[change]
        has_failed_at_once = (
            verdict["type"] == "change_failed" and verdict["time_s"] == history.accepted[change]["time_s"]
        )
        if not has_failed_at_once or (pins and change not in interrupted):
            yield Promise.PINS, bool(pins - set(record.remaining_pins)), (change, pins)


def check_commits(history: History) -> Cases:
    executions = {execution["build"]: execution for execution in history.record.executions}
    commits_by_change = {commit["change"]: commit for commit in history.record.mainline}
    pushed_commits = {push["commit"] for push in history.record.pushes}
    for parent, commit in pairwise(history.record.mainline):
        change = commit["change"]
        # check_pull_requests checks the last parent of a pull request's merge commit.
        parents = commit["parents"][:-1] if history.record.pull_requests else commit["parents"]
        yield Promise.LINEAR, parents == [parent["commit"]], (commit["commit"], commit["parents"])
        if change not in history.landed:
            continue
        targets, branch_commit = history.accepted[change]["targets"], history.get_branch_commit(change)
        changed_files, own_files = set(commit["files"]) ^ set(parent["files"]), set(branch_commit["files"])
        branch_files = own_files | set(branch_commit["inherited_files"])
        is_own_diff = own_files <= changed_files <= branch_files <= set(commit["files"])
        yield Promise.OWN_DIFF, is_own_diff, (change, changed_files, branch_commit)
        changed_targets = {path.split("/")[0] for path in changed_files}
        yield Promise.TARGETS, changed_targets <= set(targets) or "*" in targets, (change, changed_targets, targets)
        if change in history.reconciled_changes:
            continue
        tested_commit = commits_by_change.get(history.get_last_member(change), commit)
        if tested_commit["change"] != change:
            yield (
                Promise.TESTED_FILES,
                commit["commit"] not in pushed_commits,
                f"a push ended within a group, at {change}",
            )
        for slot in history.list_deciding_slots(history.landed[change].get("build", "")):
            execution = executions.get(slot, {"files": [], "exit_status": None})
            difference = select_files(execution["files"], targets) ^ select_files(tested_commit["files"], targets)
            evidence = f"{change}: exit status {execution['exit_status']}, differing files {difference}"
            yield Promise.TESTED_FILES, execution["exit_status"] == 0 and not difference, evidence


def check_mirror_repairs(history: History) -> Cases:
    for repair in history.record.mirror_repairs:
        if repair["file_count"]:
            yield Promise.MIRROR_REPAIR, repair["is_repaired"], repair


CHECKS = [check_mainline, check_pins, check_commits, check_mirror_repairs]
