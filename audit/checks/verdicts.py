"""Compares final states with the defects that the audit submitted."""

from collections import Counter, defaultdict

from audit.checks.history import History
from audit.checks.promises import Cases, Promise
from audit.record import FINAL_TYPES, JOBS_FILE, TARGETS_FILE, Json


class GroundTruth:
    def __init__(self, history: History) -> None:
        self._history = history
        self._simulations = {
            request["subject"]: request["body"].get("simulation", {}) for request in history.select_requests("submit")
        }
        # After a move or a hold, the change that declares a conflict may land before the one that it names.
        self._conflicting_changes: dict[str, set[str]] = defaultdict(set)
        for change, simulation in self._simulations.items():
            for defect in simulation.get("defects", []):
                self._conflicting_changes[defect.get("with")].add(change)

    def is_known(self, change: str) -> bool:
        """Is false for a change from the command line, which draws its own defect."""
        return change in self._simulations or bool(self._history.record.pull_requests)

    def can_flake(self, change: str) -> bool:
        return "flake_probability" in self._simulations.get(change, {})

    def list_failure_reasons(self, verdict: Json) -> set[str]:
        """Returns the reasons for which the change cannot land at the time of its verdict."""
        history, change = self._history, verdict["change"]
        landed = {other for other, event in history.landed.items() if event["cursor"] < verdict["cursor"]}
        if history.record.mode != "git":
            defects = self._simulations[change].get("defects", [])
            has_defect = any(
                ("with" not in defect or defect["with"] in landed) and defect.get("without") not in landed
                for defect in defects
            )
            return {"build_failed"} if has_defect or self._conflicting_changes[change] & landed else set()
        commit = history.get_branch_commit(change)
        landed_files = {path for other in landed for path in history.get_branch_commit(other)["files"]}
        if verdict["cursor"] > history.restored_event_count and change not in history.reconciled_changes:
            landed_files.update(*(tip["files"] for tip in history.commits_before_restore[-1:]))
        if set(commit["files"]) <= landed_files:
            return {"empty_diff"}
        if TARGETS_FILE in commit["files"]:
            return {"invalid_target_graph"}
        reasons = {"merge_conflict" for path in commit["files"] if path in landed_files or path == JOBS_FILE}
        landed_suffixes = {path.split(".")[-1] for path in landed_files}
        for suffix in (path.split(".")[-1] for path in self._list_own_files(change)):
            if suffix.endswith("defect") or (suffix.startswith("pair-") and suffix in landed_suffixes):
                reasons.add("build_failed")
            elif suffix == "rejected":
                reasons.add("push_rejected")
        return reasons

    def _list_own_files(self, change: str) -> list[str]:
        """Includes the files of an ancestor that was already final, and so did not become the parent."""
        commit, parent = self._history.get_branch_commit(change), self._history.accepted[change].get("parent")
        parent_commit = self._history.get_branch_commit(parent) if parent else {"files": [], "inherited_files": []}
        parent_files = parent_commit["files"] + parent_commit["inherited_files"]
        return commit["files"] + [path for path in commit["inherited_files"] if path not in parent_files]


def is_failure_confirmed(history: History, event: Json) -> bool:
    """Requires a failed build of the change, and a second failed build that includes it, before the verdict."""
    failed_heads = [
        funding["head"]
        for build, funding in history.funded.items()
        if "members" not in funding
        and event["change"] in (funding["head"], *funding["assumes_landed"])
        and history.finished[build]["result"] == "failed"
        and history.finished[build]["cursor"] < event["cursor"]
    ]
    return event["change"] in failed_heads and len(failed_heads) >= 2


def is_failure_justified(history: History, truth: GroundTruth, event: Json) -> bool:
    change, reason = event["change"], event["reason"]
    if reason == "parent_not_landed":
        parent = history.accepted[change].get("parent", "")
        return history.resolved[parent]["cursor"] < event["cursor"] and parent not in history.landed
    if reason == "build_failed":
        if not is_failure_confirmed(history, event):
            return False
        if not truth.is_known(change) or truth.can_flake(change):
            return True
    return truth.is_known(change) and reason in truth.list_failure_reasons(event)


def check_verdicts(history: History) -> Cases:
    truth = GroundTruth(history)
    for change, event in history.landed.items():
        if truth.is_known(change):
            yield Promise.NO_DEFECT, not truth.list_failure_reasons(event), event
    for event in history.select_events("change_failed"):
        yield Promise.JUSTIFIED_FAILURE, is_failure_justified(history, truth, event), event


def check_final_states(history: History) -> Cases:
    accepted = Counter(event["change"] for event in history.select_events("change_accepted"))
    resolved = Counter(event["change"] for event in history.select_events(*FINAL_TYPES))
    for change in {*accepted, *resolved, *history.record.changes}:
        state = history.record.changes.get(change, {}).get("state")
        is_final_once = accepted[change] == resolved[change] == 1 and state == history.get_final_state(change)
        evidence = f"{change}: {accepted[change]} acceptances, {resolved[change]} verdicts, listed as {state}"
        yield Promise.ONE_FINAL_STATE, is_final_once, evidence
    yield Promise.LIVENESS, not history.record.liveness_errors, history.record.liveness_errors


CHECKS = [check_verdicts, check_final_states]
