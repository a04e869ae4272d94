"""Compares the pull requests on the code host with the queue and the mainline."""

from audit.checks.history import History
from audit.checks.promises import Cases, Promise


def check_pull_requests(history: History) -> Cases:
    for pull_request in history.record.pull_requests:
        prefix, approved_commit = f"pr-{pull_request['number']}-", pull_request["commit"]
        merged_commits = [
            commit["parents"][-1] for commit in history.record.mainline if (commit["change"] or "").startswith(prefix)
        ]
        evidence = (merged_commits, pull_request)
        yield Promise.APPROVED_COMMIT, merged_commits == ([approved_commit] if approved_commit else []), evidence
        is_reported = pull_request["is_merged"] == bool(merged_commits)
        if pull_request["kind"] == "defect":
            is_reported = is_reported and not pull_request["has_label"] and len(pull_request["comments"]) == 1
        yield Promise.PULL_REQUEST_STATE, is_reported, evidence
    for request in history.select_requests("bypass_review"):
        if 0 < request["status"] < 429:
            yield Promise.APPROVED_COMMIT, request["status"] != 200, request


CHECKS = [check_pull_requests]
