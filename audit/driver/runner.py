"""One run: starts a cluster, runs a scenario's clients and faults, and writes the record."""

import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from random import Random
from threading import Event

from audit.driver.client import Client
from audit.driver.clock import StepDetector, monitor_clock
from audit.driver.cluster import TIMINGS_S, WORKERS, Cluster
from audit.driver.collection import collect_event_logs, collect_final_state
from audit.driver.context import Context
from audit.driver.coordinator_faults import wait_for_coordinators
from audit.driver.gitea import Gitea
from audit.driver.network import Network, create_routes
from audit.driver.pull_requests import KINDS
from audit.driver.queues.collection import collect_queue_states
from audit.driver.queues.team_ci import run_team_ci
from audit.driver.remote import Remote
from audit.driver.restore import (
    confirm_changes,
    create_backups,
    read_from_cursors,
    reset_controls,
    restart_stale_worker,
    restore_backup,
    resubmit_changes,
    stall_stale_worker,
)
from audit.driver.scenarios import Scenario, create_scenarios
from audit.driver.subscribers import follow_events
from audit.driver.tasks import Task, inject_faults, run_tasks
from audit.record import Record, write_record

BUDGETS = {"simulated": 40, "git": 8}
# Long enough that the leader deletes the pins of changes that are pending in the backup.
DISCARDED_LOAD_S = 20
RESTORED_LOAD_S = 40


@dataclass(frozen=True)
class Options:
    scenario: str
    mode: str
    seed: int
    load_seconds: int | None
    executable: Path
    # The version that the cluster starts with, if it is to be upgraded.
    previous_executable: Path | None
    directory: Path
    base_port: int | None


def prepare_repository(remote: Remote, cluster: Cluster, gitea: Gitea | None) -> list[object]:
    """Returns the flags of `mergeq cluster up` that select the repository."""
    remote.create_repository()
    if gitea:
        gitea.create_repositories(remote)
    readable_path, writable_path = cluster.get_sandbox_paths()
    flags: list[object] = ["--repository", (gitea or remote).url, "--build-command", cluster.get_build_command()]
    return [*flags, "--sandbox-read", readable_path, "--sandbox-write", writable_path]


def create_context(options: Options, scenario: Scenario, record: Record, gitea: Gitea | None) -> Context:
    directory = options.directory
    for name in ("executions", "flags"):
        (directory / "builds" / name).mkdir(parents=True)
    remote = Remote(directory)
    cluster = Cluster(options.executable, directory / "cluster", scenario.coordinator_count, record)
    names = [*cluster.coordinators, *WORKERS]
    if options.previous_executable:
        cluster.previous_executables = dict.fromkeys([*names, "client"], options.previous_executable)
    record.budget = scenario.budget or BUDGETS[options.mode]
    flags = ["--budget", record.budget, *(["--base-port", options.base_port] if options.base_port else [])]
    flags += prepare_repository(remote, cluster, gitea) if options.mode == "git" else []
    cluster.create_configuration(flags, record.settings)
    if gitea:
        connection_flags = gitea.create_connection_flags(scenario.is_shadow)
        cluster.run_checked_command("connect", "gitea", "--data-dir", cluster.directory, *connection_flags)
    client = Client(cluster.read_addresses(), cluster.read_token("client.yaml"), record)
    return Context(directory, cluster, client, remote, record, Event(), Event(), Network(names), gitea)


def run_load(context: Context, options: Options, scenario: Scenario) -> None:
    def is_complete() -> bool:
        expected_names = {fault.__name__ for faults in scenario.faults_by_scope.values() for fault in faults}
        has_every_fault = expected_names <= {fault["name"] for fault in context.record.faults}
        kinds = {entry["kind"] for entry in context.record.pull_requests}
        is_covered = has_every_fault and (not kinds or kinds.issuperset(KINDS))
        return (is_covered or bool(options.load_seconds)) and not context.cluster.previous_executables

    injectors = [partial(inject_faults, scope, faults) for scope, faults in scenario.faults_by_scope.items()]
    tasks: list[Task] = [*injectors, *scenario.clients, *scenario.extra_tasks]
    run_tasks(context, tasks, str(options.seed), options.load_seconds or scenario.min_load_s, is_complete)


def run_single_epoch(context: Context, options: Options, scenario: Scenario) -> None:
    with follow_events(context, Random(options.seed), scenario.services):
        run_load(context, options, scenario)
        collect_final_state(context)


def run_with_restore(context: Context, options: Options, scenario: Scenario) -> None:
    clients = scenario.clients
    with follow_events(context, Random(options.seed)):
        run_load(context, options, scenario)
        run_tasks(context, [*clients, stall_stale_worker], f"{options.seed}:discarded", DISCARDED_LOAD_S)
    restore_backup(context)
    with follow_events(context, Random(options.seed)):
        reset_controls(context, BUDGETS[options.mode])
        tasks = [*clients, restart_stale_worker, resubmit_changes, confirm_changes, read_from_cursors]
        run_tasks(context, tasks, f"{options.seed}:restored", RESTORED_LOAD_S)
        collect_final_state(context)


def run_phases(context: Context, options: Options, scenario: Scenario) -> None:
    with ThreadPoolExecutor(1) as executor:
        team_ci = executor.submit(run_team_ci, context)
        try:
            for index, run_phase in enumerate(scenario.phases):
                run_phase(context, Random(f"{options.seed}:{index}"))
            collect_queue_states(context)
        finally:
            context.run_ended.set()
    team_ci.result()


def run_cluster(options: Options, scenario: Scenario, record: Record) -> None:
    first_port = options.base_port and options.base_port + 2 * scenario.coordinator_count
    with ExitStack() as stack:
        gitea = Gitea(options.directory / "gitea", first_port) if scenario.has_code_host else None
        if gitea:
            stack.callback(gitea.stop_server)
        context = create_context(options, scenario, record, gitea)
        cluster = context.cluster
        if scenario.configure_cluster:
            scenario.configure_cluster(context)
        if scenario.has_proxies:
            first_proxy_port = first_port and first_port + scenario.has_code_host
            stack.enter_context(context.network.run_proxies(create_routes(cluster, first_proxy_port)))
        stack.callback(cluster.stop_all_nodes)
        cluster.start_nodes(*cluster.coordinators, *WORKERS)
        wait_for_coordinators(context)
        run_epochs = run_with_restore if create_backups in scenario.extra_tasks else run_single_epoch
        run_epochs = run_phases if scenario.phases else run_epochs
        run_epochs(context, options, scenario)
        collect_event_logs(context)


def run_scenario(options: Options) -> Path:
    """Returns the path of the record."""
    options.directory.mkdir()
    scenario = create_scenarios(options.mode)[options.scenario]
    record = Record(options.mode, options.scenario, settings={**TIMINGS_S, **scenario.settings})
    record_path = options.directory / "record.json.gz"
    try:
        with monitor_clock(StepDetector(record.clock_steps)):
            run_cluster(options, scenario, record)
    except Exception:  # noqa: BLE001
        record.abort_reason = traceback.format_exc()
    write_record(record, record_path)
    return record_path
