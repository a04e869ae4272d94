"""CI jobs, and the credentials of workers."""

from collections import Counter

from audit.checks.history import History, list_runs
from audit.checks.promises import Cases, Promise

# A message that a coordinator accepted before the revocation may commit after it.
REVOCATION_TOLERANCE_S = 2


def check_jobs(history: History) -> Cases:
    record = history.record
    runs_by_job = {job["name"]: list_runs(job["name"], record.activity.get(job["name"], [])) for job in record.jobs}
    claim_counts = Counter(job["ticket"] for job in record.jobs if runs_by_job[job["name"]])
    urls = {build["id"]: build.get("job_url") for change in record.changes.values() for build in change["builds"]}
    for job in record.jobs:
        yield Promise.SINGLE_USE_TICKET, claim_counts[job["ticket"]] <= 1, job
        has_links = all(urls[run["build"]] == job["url"] for run in runs_by_job[job["name"]] if run["build"] in urls)
        yield Promise.JOB, has_links and (job["is_interrupted"] or job["exit_status"] == 0), (has_links, job)
    runs = [run for job_runs in runs_by_job.values() for run in job_runs]
    for run in runs:
        job_count = sum(other["start"] <= run["start"] < other["end"] for other in runs)
        yield Promise.MAX_JOBS, job_count <= record.max_jobs, f"{job_count} jobs ran builds at {run['start']}"


def check_revocations(history: History) -> Cases:
    for worker, revocation_s in history.record.revocation_times.items():
        sessions = [event for event in history.select_events("session_opened") if event["worker"] == worker]
        results = [
            event
            for build, event in history.finished.items()
            if history.funded[build].get("worker") == worker and event["result"] in ("passed", "failed")
        ]
        accepted = [event for event in sessions + results if event["time_s"] > revocation_s + REVOCATION_TOLERANCE_S]
        yield Promise.WORKER_TOKEN, not accepted, (worker, revocation_s, accepted)


CHECKS = [check_jobs, check_revocations]
