"""A CI system that delays, drops, repeats and kills jobs, and workers whose tokens are invalid."""

import json
import re
import shlex
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from random import Random

from audit.driver.cluster import PAST_LEASE_S, WORKERS
from audit.driver.collection import read_activity
from audit.driver.context import Context
from audit.driver.required_jobs import configure_required_jobs
from audit.driver.worker_faults import record_outage

MAX_JOBS = 4
JOB_TIMEOUT_S = 180
# The delays after which the CI system runs one requested job, and their weights.
START_DELAYS_S = {(0,): 5, (0, 0): 2, (0, 10): 1, (12,): 1, (): 1}


def configure_launcher(context: Context, *platforms: str) -> None:
    """Leaves one slot on each permanent worker, because their free slots are used first."""
    cluster, ticket_file = context.cluster, context.directory / "tickets"
    ticket_file.touch()
    context.record.max_jobs = MAX_JOBS * max(1, len(platforms))
    command = f'echo "$MERGEQ_TICKET/$MERGEQ_LABELS" >>{shlex.quote(str(ticket_file))}'
    launcher = {"format": "mergeq-launcher/1", "command": command, "max_jobs": MAX_JOBS, "start_timeout": "10s"}
    if platforms:
        launcher["platforms"] = platforms
    cluster.run_cluster_command("add-worker", "--ci", "ci")
    for name in cluster.coordinators:
        (cluster.directory / name / "launcher.yaml").write_text(json.dumps(launcher))
    for path in map(cluster.get_configuration_path, WORKERS):
        path.write_text(re.sub(r"slots: \d+", "slots: 1", path.read_text()))


def configure_platforms(context: Context) -> None:
    configure_required_jobs(context)
    configure_launcher(context, "linux", "arm")


def run_job(context: Context, name: str, launch: str, delay_s: float, timeout_s: float) -> None:
    if context.run_ended.wait(delay_s):
        return
    ticket, label = launch.rsplit("/", 1)
    cluster, url = context.cluster, f"https://ci.invalid/{name}"
    job = {"name": name, "ticket": ticket, "url": url, "is_interrupted": timeout_s < JOB_TIMEOUT_S}
    arguments: list[object] = ["job", "--config", cluster.directory / "workers/ci/worker.yaml", "--url", url]
    arguments += ["--data-dir", cluster.directory / name / "data", "--idle-timeout", "3s", "--max-age", "20s"]
    arguments += ["--label", label] if context.record.worker_labels else []
    cluster.start_process(name, arguments, MERGEQ_TICKET=ticket)
    exit_status = cluster.wait_for_exit(name, timeout_s)
    context.record.jobs.append({**job, "exit_status": exit_status})
    exit_time, lines = time.time(), read_activity(cluster.directory / name / "data")
    for worker in {line["worker"] for line in lines if line["type"] == "worker_started"}:
        if context.record.worker_labels:
            context.record.worker_labels[worker] = [label]
        if job["is_interrupted"] and exit_status is None:
            context.record.worker_outages.append({"worker": worker, "start": exit_time, "end": exit_time})


def run_ci_system(context: Context, random: Random) -> None:
    """Runs until the queue is idle."""
    futures, names = [], (f"job-{index}" for index in count(1))
    with ThreadPoolExecutor(64) as executor, (context.directory / "tickets").open() as tickets:
        while not context.run_ended.wait(0.1):
            for launch in tickets.read().split():
                for delay_s in random.choices(list(START_DELAYS_S), list(START_DELAYS_S.values()))[0]:
                    timeout_s = random.uniform(1, 10) if random.random() < 0.15 else JOB_TIMEOUT_S
                    futures.append(executor.submit(run_job, context, next(names), launch, delay_s, timeout_s))
    for future in futures:
        future.result()


def start_extra_worker(context: Context, name: str, configuration_file: str) -> None:
    directory = context.cluster.directory
    arguments = ["--config", directory / configuration_file, "--data-dir", directory / name / "data"]
    context.cluster.start_process(name, ["worker", "--name", name, "--slots", 2, *arguments])


def revoke_running_worker(context: Context, random: Random) -> None:
    name = f"worker-{random.getrandbits(32)}"
    context.cluster.run_cluster_command("add-worker", name)
    start_extra_worker(context, name, f"workers/{name}/worker.yaml")
    time.sleep(8)
    with record_outage(context, name):
        context.cluster.run_cluster_command("remove-worker", name)
        context.record.revocation_times[name] = time.time()
        context.cluster.wait_for_exit(name, PAST_LEASE_S)


def use_token_of_other_worker(context: Context, random: Random) -> None:
    name = f"worker-{random.getrandbits(32)}"
    context.record.revocation_times[name] = 0
    start_extra_worker(context, name, random.choice(["worker-1/worker.yaml", "workers/ci/worker.yaml"]))
    context.cluster.wait_for_exit(name, 8)


TOKEN_FAULTS = [revoke_running_worker, use_token_of_other_worker]
