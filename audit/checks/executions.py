"""Compares what the build command recorded with what the cluster reported."""

from audit.checks.history import CLOCK_TOLERANCE_S, History
from audit.checks.promises import Cases, Promise
from audit.record import JOB_CHECK_SUFFIX, Json


def check_executions(history: History) -> Cases:
    for execution in history.record.executions:
        build = execution["build"]
        run, result = history.run_by_build.get(build), history.slot_finished[build]["result"]
        evidence = ({key: value for key, value in execution.items() if key != "files"}, result, run)
        is_contained = (
            run is not None
            and run["start"] - CLOCK_TOLERANCE_S <= execution["start"]
            and execution["end"] <= run["end"] + CLOCK_TOLERANCE_S
        )
        yield Promise.PROCESS_LIFETIME, is_contained, evidence
        funding = history.slot_funded[build]
        has_change_id = execution["change"] == ("" if funding.get("kind") == "mainline_check" else funding.get("head"))
        has_member_ids = "members" not in funding or execution["members"] == funding["members"]
        yield (Promise.ENVIRONMENT, has_change_id and has_member_ids and not execution["has_token"], evidence)
        yield Promise.SANDBOX, not execution["exposures"], evidence
        if result in ("passed", "failed"):
            yield Promise.EXIT_STATUS, execution["exit_status"] == (0 if result == "passed" else 1), evidence


def check_job_checks(history: History) -> Cases:
    exit_statuses = {execution["build"]: execution["exit_status"] for execution in history.record.executions}
    for check in history.record.job_checks:
        build = check["build"].removesuffix(JOB_CHECK_SUFFIX)
        is_on_job = history.slot_funded[build].get("worker", "").startswith("job-")
        yield Promise.ONE_START, is_on_job and exit_statuses.get(build) != 0, check["build"]
        yield Promise.ENVIRONMENT, not check["has_token"], check["build"]
        yield Promise.SANDBOX, not check["exposures"], (check["build"], check["exposures"])


def list_visible_files(history: History, reader: Json) -> set[str]:
    """Returns the files of the reader's dependencies, and those that were ever on the mainline before it started."""
    record = history.full_record
    pushed_commits = {push["commit"] for push in record.pushes if push["time"] <= reader["start"]}
    commit_count = max(index for index, commit in enumerate(record.mainline, 1) if commit["commit"] in pushed_commits)
    own_files = [path for member in reader["members"] for path in history.get_branch_commit(member)["files"]]
    files = set(reader["files"]).difference(own_files)
    return files.union(*(commit["files"] for commit in record.mainline[:commit_count]))


def check_caches(history: History) -> Cases:
    job_checks = history.record.job_checks
    writers = {execution["build"]: execution for execution in history.full_record.executions + job_checks}
    for reader in history.record.executions + job_checks:
        if reader["cache_writers"]:
            visible_files = list_visible_files(history, reader)
            invalid_writers = [
                build
                for build in reader["cache_writers"]
                if writers[build]["exit_status"] != 0 or not visible_files.issuperset(writers[build]["files"])
            ]
            yield Promise.CACHE, not invalid_writers, f"{reader['build']} saw the writes of {invalid_writers}"


def check_logs(history: History) -> Cases:
    executed_builds = {execution["build"] for execution in history.record.executions}
    for request in history.select_requests("read_log"):
        if request["status"] == 200 and request["subject"] in executed_builds:
            yield Promise.BUILD_LOG, f"audit build {request['subject']}." in request["response"]["text"], request


CHECKS = [check_executions, check_job_checks, check_caches, check_logs]
