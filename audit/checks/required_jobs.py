"""Compares the jobs that ran with those that the mainline's file required."""

from fnmatch import fnmatchcase
from itertools import pairwise

from audit.checks.history import History, list_runs
from audit.checks.promises import Cases, Promise
from audit.checks.repository import select_files
from audit.record import Json, list_problem_kinds


def select_applicable_jobs(jobs: list[Json], targets: list[str]) -> list[Json]:
    def is_applicable(job: Json) -> bool:
        patterns = job.get("targets", ["*"])
        return "*" in targets or any(fnmatchcase(target, pattern) for target in targets for pattern in patterns)

    return list(filter(is_applicable, jobs)) or jobs


def find_discarded_job_workers(history: History, commit: Json) -> dict[str | None, str | None]:
    """Returns the worker on which each job passed on commit's files, for a build that the restored log lacks."""
    record, targets = history.full_record, history.accepted[commit["change"]]["targets"]
    workers = {run["build"]: run["worker"] for name, lines in record.activity.items() for run in list_runs(name, lines)}

    def get_files(head: str) -> list[str]:
        return next((other["files"] for other in record.mainline if other["change"] == head), [])

    return {
        execution["job"]: workers.get(execution["build"])
        for execution in record.executions
        if commit["change"] in execution["members"]
        and execution["exit_status"] == 0
        and select_files(execution["files"], targets) == select_files(get_files(execution["change"]), targets)
    }


def check_landed_jobs(history: History) -> Cases:
    """check_commits requires that each of these executions passed on the landed files."""
    job_names = {execution["build"]: execution["job"] for execution in history.record.executions}
    for parent, commit in pairwise(history.record.mainline):
        if (change := commit["change"]) in history.landed:
            slots = history.list_deciding_slots(history.landed[change].get("build", ""))
            workers = {job_names.get(slot): history.slot_funded[slot].get("worker") for slot in slots}
            if change in history.reconciled_changes:
                workers = find_discarded_job_workers(history, commit)
            for job in select_applicable_jobs(parent["jobs"], history.accepted[change]["targets"]):
                labels = history.record.worker_labels.get(workers.get(job["name"]) or "")
                has_run = labels is not None and set(job.get("labels", [])).issubset(labels)
                yield Promise.REQUIRED_JOBS, has_run, (change, job["name"], workers)


def check_job_cancellations(history: History) -> Cases:
    cancellation_times = {event["run"]: event["time_s"] for event in history.select_events("job_cancel_requested")}
    for finish in history.select_events("job_finished"):
        if finish["result"] == "failed":
            for slot in history.list_slots(finish["build"]):
                end_s = history.slot_finished[slot]["time_s"]
                yield Promise.JOB_FAILURE, cancellation_times.get(slot, end_s) <= finish["time_s"], (slot, finish)


def check_problems(history: History) -> Cases:
    for problem in history.record.expected_problems:
        has_ended = problem["kind"] not in list_problem_kinds(history.record.final_queue)
        yield Promise.PROBLEM, problem["is_reported"] and has_ended, (problem, has_ended)


CHECKS = [check_landed_jobs, check_job_cancellations, check_problems]
