"""The set-up and the phases of the scenarios with several queues."""

import signal
from collections.abc import Callable, Sequence
from functools import partial
from random import Random

from audit.driver.cluster import PAST_LEASE_S, WORKERS
from audit.driver.context import Context
from audit.driver.coordinator_faults import LEADER_FAULTS, wait_for_coordinators
from audit.driver.polling import wait_until
from audit.driver.queues.authors import queue_pull_requests
from audit.driver.queues.host_restore import restore_code_host
from audit.driver.queues.hosting import DEFAULT_QUEUE, QUEUES, install_hooks
from audit.driver.queues.team_ci import CHECKS, CI_ACCOUNT, PIPELINE
from audit.driver.remote import MAINLINE
from audit.driver.restore import STALE_WORKER, restore_backup
from audit.driver.tasks import Task, inject_each_fault, record_fault, run_tasks
from audit.driver.upgrade import upgrade_node

Phase = Callable[[Context, Random], None]
AUTHORS: list[Task] = [partial(queue_pull_requests, queue) for queue in QUEUES]
FLAKY_AUTHORS: list[Task] = [partial(queue_pull_requests, DEFAULT_QUEUE, flake_count=5)]
LOAD_S = 25
RUN_TIMEOUT_S = 30


def create_further_repository(context: Context) -> None:
    """Also replaces the workers' build command. The three mainlines differ in every target."""
    gitea, remote, cluster = context.get_gitea(), context.remote, context.cluster
    gitea.create_user(CI_ACCOUNT)
    gitea.create_repository("tools", ["author", "reviewer", "queue", CI_ACCOUNT])
    install_hooks(context)
    targets = remote.run_git("ls-tree", "-d", "--name-only", MAINLINE).split()[1:]
    for queue in QUEUES[1:]:
        commit = remote.create_commit(queue.name, remote.read_tip(), {f"{name}/source": queue.name for name in targets})
        remote.run_git("push", gitea.get_push_url("root", "tools"), f"{commit}:refs/heads/{queue.branch}")
    wait_until(lambda: not gitea.send_request("GET", "/repos/root/tools")["empty"], 60)
    for path in map(cluster.get_configuration_path, WORKERS):
        path.write_text(path.read_text().replace("driver/build.sh", str(PIPELINE.relative_to(PIPELINE.parents[2]))))


def add_queues(context: Context, random: Random) -> None:
    """The further repository lands squashed commits, and the CI builds it."""
    gitea, cluster = context.get_gitea(), context.cluster
    url = gitea.get_url("tools")
    connection = ["connect", "--data-dir", cluster.directory, "--repository", url]
    connection += ["--admin-token-file", gitea.directory / "admin-token"]
    ci_flags = ["--ci-account", CI_ACCOUNT, *(f"--ci-check={check}" for check in CHECKS)]
    cluster.run_checked_command(*connection, *ci_flags, "--merge-method", "squash")
    configuration = ["--config", cluster.directory / "client.yaml"]
    cluster.run_checked_command("queue", "add", "release", "--repository", url, "--branch", "release", *configuration)
    cluster.run_checked_command(*connection)
    for queue in QUEUES:
        cluster.run_checked_command("queue", "set", queue.name, "--max-group-size", 32, *configuration)


def run_authors(context: Context, random: Random, tasks: Sequence[Task] = (), authors: list[Task] = AUTHORS) -> None:
    """Runs for LOAD_S, and until each of tasks has returned."""
    ended_tasks: list[Task] = []

    def run_task(task: Task, context: Context, random: Random) -> None:
        task(context, random)
        ended_tasks.append(task)

    all_tasks = [*authors, *(partial(run_task, task) for task in tasks)]
    run_tasks(context, all_tasks, str(random.random()), LOAD_S, lambda: len(ended_tasks) == len(tasks))


def disable_groups(context: Context, random: Random) -> None:
    """A group skips no target."""
    configuration = ["--config", context.cluster.directory / "client.yaml"]
    context.cluster.run_checked_command("queue", "set", DEFAULT_QUEUE.name, "--max-group-size", 1, *configuration)


def create_fault_phase(authors: list[Task] = AUTHORS, **faults_by_scope: Sequence[Task]) -> Phase:
    """The phase injects each fault once. Those of different scopes overlap."""
    injectors = [partial(inject_each_fault, scope, faults) for scope, faults in faults_by_scope.items()]
    return partial(run_authors, tasks=injectors, authors=authors)


def upgrade_nodes(context: Context, random: Random) -> None:
    cluster = context.cluster
    for name in (*WORKERS, *random.sample(cluster.coordinators, len(cluster.coordinators))):
        context.load_ended.wait(5)
        with record_fault(context, "upgrade_node", "workers" if name in WORKERS else "coordinators"):
            upgrade_node(context, name)
            wait_for_coordinators(context)
        if name not in WORKERS:
            inject_each_fault("coordinators", LEADER_FAULTS[:2], context, random)
    del cluster.previous_executables["client"]


def upgrade_with_pull_requests(context: Context, random: Random) -> None:
    run_authors(context, random, [upgrade_nodes], [partial(queue_pull_requests, DEFAULT_QUEUE)])


def restore_cluster(context: Context, random: Random) -> None:
    """The backup has pending changes and runs in every queue, and the CI executes a later run until builds have resumed."""
    cluster = context.cluster
    configuration = ["--config", cluster.directory / "client.yaml"]
    cluster.run_checked_command("backup", context.directory / "backup.zip", *configuration)

    def lose_disks(context: Context, random: Random) -> None:
        context.load_ended.wait(LOAD_S)
        stall_file, run_count = context.get_flag_file("stall-ci"), len(context.record.ci_runs)
        stall_file.touch()
        wait_until(lambda: len(context.record.ci_runs) > run_count, RUN_TIMEOUT_S)
        restore_backup(context)
        cluster.stop_nodes(STALE_WORKER, signal_number=signal.SIGTERM)
        cluster.start_nodes(STALE_WORKER)
        cluster.run_checked_command("resume", "--all-queues", *configuration)
        context.load_ended.wait(2 * PAST_LEASE_S)
        stall_file.unlink()

    run_authors(context, random, [lose_disks])


HOST_RESTORE_PHASES: list[Phase] = [
    run_authors,
    partial(restore_code_host, "push"),
    run_authors,
    partial(restore_code_host, "accept-loss"),
]
