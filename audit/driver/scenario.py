"""One run: starts a cluster, runs clients and faults concurrently, and writes the record."""

import shlex
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from random import Random

from audit.driver.client import Client
from audit.driver.cluster import COORDINATORS, WORKERS, Cluster
from audit.driver.collection import collect_final_state
from audit.driver.common_load import operate_controls, read_state, send_forbidden_requests
from audit.driver.context import Context
from audit.driver.coordinator_faults import COORDINATOR_FAULTS, PUSH_FAULTS, wait_for_coordinators
from audit.driver.git_load import submit_branches
from audit.driver.mirror_faults import COORDINATOR_MIRROR_FAULTS, WORKER_MIRROR_FAULTS
from audit.driver.remote import Remote
from audit.driver.remote_faults import REMOTE_FAULTS
from audit.driver.simulated_load import (
    read_filtered_lists,
    submit_batches,
    submit_simulated_changes,
    submit_with_command_line,
)
from audit.driver.subscribers import poll_events, stream_events
from audit.driver.worker_faults import WORKER_FAULTS
from audit.record import Record, write_record

Task = Callable[[Context, Random], None]
WARMUP_S = 8
MIN_LOAD_S = 210
FAULTS_BY_MODE_AND_SCOPE: dict[str, dict[str, Sequence[Task]]] = {
    "simulated": {"workers": WORKER_FAULTS, "coordinators": COORDINATOR_FAULTS},
    "git": {
        "workers": [*WORKER_FAULTS, *WORKER_MIRROR_FAULTS],
        "coordinators": [*COORDINATOR_FAULTS, *PUSH_FAULTS, *COORDINATOR_MIRROR_FAULTS],
        "remote": REMOTE_FAULTS,
    },
}


@dataclass(frozen=True)
class Options:
    mode: str
    seed: int
    load_seconds: int | None
    executable: Path
    directory: Path
    base_port: int | None


def inject_faults(scope: str, faults: Sequence[Task], context: Context, random: Random) -> None:
    """Injects the faults in random order, and repeats until the load ends."""
    context.load_ended.wait(WARMUP_S)
    while True:
        for inject in random.sample(faults, len(faults)):
            if context.load_ended.wait(random.uniform(3, 8)):
                return
            start = time.time()
            inject(context, random)
            context.record.faults.append({"name": inject.__name__, "scope": scope, "start": start, "end": time.time()})


def has_injected_every_fault(record: Record) -> bool:
    expected_count = sum(len(faults) for faults in FAULTS_BY_MODE_AND_SCOPE[record.mode].values())
    return len({fault["name"] for fault in record.faults}) == expected_count


def list_tasks(mode: str) -> list[Task]:
    tasks: list[Task] = [operate_controls, send_forbidden_requests, *[read_state] * 9]
    tasks += [partial(inject_faults, scope, faults) for scope, faults in FAULTS_BY_MODE_AND_SCOPE[mode].items()]
    if mode == "git":
        return [*tasks, *[submit_branches] * 5]
    return [*tasks, submit_with_command_line, *[submit_simulated_changes] * 10, submit_batches, read_filtered_lists]


def run_load(context: Context, options: Options) -> None:
    tasks = list_tasks(options.mode)
    with ThreadPoolExecutor(len(tasks)) as executor:
        try:
            futures = [
                executor.submit(task, context, Random(f"{options.seed}:{index}")) for index, task in enumerate(tasks)
            ]
            failed_tasks = wait(futures, options.load_seconds or MIN_LOAD_S, FIRST_EXCEPTION).done
            while not (failed_tasks or options.load_seconds or has_injected_every_fault(context.record)):
                failed_tasks = wait(futures, 1, FIRST_EXCEPTION).done
        finally:
            context.load_ended.set()
    for future in futures:
        future.result()


@contextmanager
def follow_events(context: Context, random: Random) -> Iterator[None]:
    with ThreadPoolExecutor(len(COORDINATORS) + 1) as executor:
        futures = [executor.submit(poll_events, node, context) for node in range(len(COORDINATORS))]
        futures.append(executor.submit(stream_events, context, random))
        try:
            yield
        finally:
            context.run_ended.set()
    for future in futures:
        future.result()


def prepare_repository(remote: Remote, directory: Path) -> list[object]:
    """Returns the flags of `mergeq cluster up` that select the repository."""
    remote.create_repository()
    (directory / "executions").mkdir()
    command = shlex.join(["bash", str(Path(__file__).with_name("build.sh")), str(directory)])
    return ["--repository", remote.url, "--build-command", command]


def run_scenario(options: Options) -> Path:
    """Returns the path of the record."""
    directory = options.directory
    directory.mkdir()
    record, record_path = Record(options.mode), directory / "record.json.gz"
    remote = Remote(directory)
    cluster = Cluster(options.executable, directory / "cluster", record)
    flags = ["--budget", 8, *prepare_repository(remote, directory)] if options.mode == "git" else ["--budget", 40]
    cluster.create_configuration(flags + (["--base-port", options.base_port] if options.base_port else []))
    client = Client(cluster.read_addresses(), cluster.read_token("client.yaml"), record)
    context = Context(directory, cluster, client, remote, record, threading.Event(), threading.Event())
    try:
        cluster.start_nodes(*COORDINATORS, *WORKERS)
        wait_for_coordinators(context)
        with follow_events(context, Random(options.seed)):
            run_load(context, options)
            collect_final_state(context)
    finally:
        cluster.stop_all_nodes()
        write_record(record, record_path)
    return record_path
