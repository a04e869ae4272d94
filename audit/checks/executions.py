"""Compares what the build command recorded with what the cluster reported."""

from audit.checks.history import CLOCK_TOLERANCE_S, History
from audit.checks.promises import Cases, Promise


def check_executions(history: History) -> Cases:
    for execution in history.record.executions:
        build = execution["build"]
        run, result = history.run_by_build.get(build), history.finished[build]["result"]
        evidence = ({key: value for key, value in execution.items() if key != "files"}, result, run)
        is_contained = (
            run is not None
            and run["start"] - CLOCK_TOLERANCE_S <= execution["start"]
            and execution["end"] <= run["end"] + CLOCK_TOLERANCE_S
        )
        yield Promise.PROCESS_LIFETIME, is_contained, evidence
        funding = history.funded[build]
        has_change_id = execution["change"] == ("" if funding.get("kind") == "mainline_check" else funding.get("head"))
        yield Promise.ENVIRONMENT, has_change_id and not execution["has_token"], evidence
        upgrade_s = history.record.upgrade_times.get(funding.get("worker", ""), 0)
        if not history.has_release_0_2 or execution["start"] > upgrade_s:
            yield Promise.SANDBOX, not execution["exposures"], evidence
        if result in ("passed", "failed"):
            yield Promise.EXIT_STATUS, execution["exit_status"] == (0 if result == "passed" else 1), evidence


def check_logs(history: History) -> Cases:
    executed_builds = {execution["build"] for execution in history.record.executions}
    for request in history.select_requests("read_log"):
        if request["status"] == 200 and request["subject"] in executed_builds:
            yield Promise.BUILD_LOG, f"audit build {request['subject']}." in request["response"]["text"], request


CHECKS = [check_executions, check_logs]
