"""The runs on the workers and on the team's CI."""

from collections import Counter

from audit.checks.promises import Cases, Promise
from audit.record import Record


def check_budget(record: Record) -> Cases:
    runs = [execution for execution in record.executions if not execution["build"].startswith("ci-")] + record.ci_runs
    for run in runs:
        running = [
            other.get("run") or other["build"] for other in runs if other["start"] <= run["start"] < other["end"]
        ]
        yield Promise.WORKER_BUDGET, len(running) <= record.budget, f"{running} ran at {run['start']}"


def check_ci_branches(record: Record) -> Cases:
    push_counts = Counter(run["run"] for run in record.ci_runs)
    for run in record.ci_runs:
        yield Promise.CI_BRANCH, push_counts[run["run"]] == 1, run
        # A run lacks its parents if a restore of the host lost its commit before the CI read it.
        if "parents" in run:
            tips = [[push["new"]] for push in record.queues[run["queue"]]["pushes"]]
            yield Promise.CI_BRANCH, run["parents"] in tips, run
    yield Promise.CI_BRANCH, not record.remaining_build_branches, record.remaining_build_branches


def check_built_files(record: Record) -> Cases:
    proposals_by_path = {path: proposal for proposal in reversed(record.proposals) for path in proposal["edits"]}
    for execution in record.executions:
        proposals = [proposals_by_path[path] for path in execution["files"] if path in proposals_by_path]
        unapproved = [proposal["number"] for proposal in proposals if proposal["kind"] == "unapproved"]
        yield Promise.CI_APPROVAL, not unapproved, (execution["build"], unapproved)
        queues = {proposal["queue"] for proposal in proposals}
        yield Promise.OWN_QUEUE, len(queues) <= 1, (execution["build"], queues)


CHECKS = [check_budget, check_ci_branches, check_built_files]
