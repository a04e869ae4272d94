"""Required jobs on two kinds of worker, with defects that only one job finds."""

import json
import signal
from contextlib import ExitStack
from random import Random

from audit.driver.common_load import create_id
from audit.driver.context import Context
from audit.driver.git_load import BranchSubmitter
from audit.driver.polling import wait_until
from audit.driver.worker_faults import record_outage
from audit.record import JOBS_FILE, Json, list_problem_kinds

WORKER_LABELS = {"worker-1": ["linux"], "worker-2": ["linux", "arm"], "worker-3": ["arm"]}
JOB_SETTINGS: dict[str, Json] = {
    "linux": {"labels": ["linux"]},
    "arm": {"labels": ["arm"], "targets": ["t0", "t1*"]},
    "lint": {"targets": ["t2", "t3"]},
}
PROBLEM_TIMEOUT_S = 15


def format_jobs(context: Context, *names: str) -> str:
    command = context.cluster.get_build_command()
    jobs = [{"name": name, "command": f"{command} {name}", **JOB_SETTINGS[name]} for name in names]
    return json.dumps({"format": "mergeq-jobs/1", "jobs": jobs})


def configure_required_jobs(context: Context) -> None:
    context.record.worker_labels = WORKER_LABELS
    for worker, labels in WORKER_LABELS.items():
        path = context.cluster.get_configuration_path(worker)
        path.write_text(f"{path.read_text()}labels: {json.dumps(labels)}\n")
    context.remote.push_directly({JOBS_FILE: format_jobs(context, "linux", "arm")})


def submit_platform_defects(context: Context, random: Random) -> None:
    """A third of the changes also remove the job that finds their defect."""
    submitter = BranchSubmitter(context, random)
    while not context.load_ended.wait(random.uniform(4, 12)):
        branch = create_id(random)
        commit = submitter.create_commit(branch, extra_path=f"t0/{branch}.arm-defect")
        if random.random() < 1 / 3:
            edit = context.remote.create_commit(branch, commit, {JOBS_FILE: format_jobs(context, "linux")})
            files = [*context.record.branch_commits[commit]["files"], JOBS_FILE]
            context.record.branch_commits[edit] = {"files": files, "inherited_files": []}
            context.record.branch_updates[branch][-1]["commit"] = edit
        submitter.submit_branch(branch)


def require_job_temporarily(context: Context, random: Random) -> None:
    for names in (["linux", "arm", "lint"], ["linux", "arm"]):
        context.remote.push_directly({JOBS_FILE: format_jobs(context, *names)})
        context.load_ended.wait(random.uniform(8, 15))


def stop_platform(context: Context, random: Random) -> None:
    workers = [worker for worker, labels in WORKER_LABELS.items() if "arm" in labels]
    with ExitStack() as stack:
        for worker in workers:
            stack.enter_context(record_outage(context, worker))
        context.cluster.stop_nodes(*workers, signal_number=signal.SIGTERM)
        is_reported = wait_until(
            lambda: "job_without_worker" in list_problem_kinds(context.client.read_queue()), PROBLEM_TIMEOUT_S
        )
        context.record.expected_problems.append({"kind": "job_without_worker", "is_reported": is_reported})
        context.cluster.start_nodes(*workers)
