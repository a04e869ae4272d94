"""Faults between a group's intent and the end of its push, and restores of the code host."""

import time
from collections.abc import Callable
from random import Random

from audit.driver.context import Context
from audit.driver.coordinator_faults import (
    add_recovery,
    erase_minority_disks,
    kill_leader,
    pause_nodes,
)
from audit.driver.polling import wait_until
from audit.driver.queues.hosting import QUEUES, Queue, get_hook_directory, list_pushes
from audit.driver.tasks import record_fault

GROUP_TIMEOUT_S = 60
PUSH_TIMEOUT_S = 90
ROLLBACK_TIMEOUT_S = 150


def interrupt_group_push(context: Context, hook: str, interrupt: Callable[[], None]) -> None:
    """Calls interrupt while hook delays the push of a group in any queue, or after GROUP_TIMEOUT_S."""
    flag_files = {queue.name: get_hook_directory(context) / f"delay-{hook}-{queue.name}" for queue in QUEUES}
    for flag_file in flag_files.values():
        flag_file.touch()
    wait_until(lambda: not all(flag_file.exists() for flag_file in flag_files.values()), GROUP_TIMEOUT_S)
    for name, flag_file in flag_files.items():
        if not flag_file.exists():
            context.record.interrupted_pushes.append({"queue": name, "hook": hook, "time": time.time()})
        flag_file.unlink(missing_ok=True)
    interrupt()


def kill_leader_before_group_push(context: Context, names: list[str]) -> None:
    interrupt_group_push(context, "pre-receive", lambda: kill_leader(context, names))


def pause_leader_before_group_push(context: Context, names: list[str]) -> None:
    interrupt_group_push(context, "pre-receive", lambda: pause_nodes(context, names[:1], 6))


def erase_leader_after_group_push(context: Context, names: list[str]) -> None:
    interrupt_group_push(context, "post-receive", lambda: erase_minority_disks(context, names))


GROUP_PUSH_FAULTS = [
    add_recovery(fault)
    for fault in (kill_leader_before_group_push, pause_leader_before_group_push, erase_leader_after_group_push)
]


def has_pushed_since(context: Context, queue: Queue, start: float) -> bool:
    return any(push["time"] > start for push in list_pushes(context, queue))


def release_ended_runs(context: Context) -> None:
    """Releases the runs whose last status the host has lost, as docs/operators/team-ci.md tells an operator to."""
    restore_time = context.record.host_restores[-1]["end"]
    ended_runs = {run["run"] for run in context.record.ci_runs if run["start"] < restore_time and "is_reported" in run}
    open_runs = context.client.send_with_retries("read_ci_runs", "/v1/ci-runs?queue=*")["response"]["runs"]
    for run in ended_runs.intersection(run["id"] for run in open_runs):
        context.cluster.run_client_command("ci", "release", run)


def restore_code_host(context: Context, random: Random) -> None:
    """Gitea loses at least one landing with its statuses and merges, and the administrator has it pushed again.

    No author may work meanwhile, so that the host loses no pull request.
    """
    gitea = context.get_gitea()
    with record_fault(context, "restore_code_host", "remote"):
        gitea.create_backup()
        restore = {"start": time.time()}

        def list_affected_queues() -> list[str]:
            return [queue.name for queue in QUEUES if has_pushed_since(context, queue, restore["start"])]

        wait_until(lambda: len(list_affected_queues()) == len(QUEUES), PUSH_TIMEOUT_S / 2)
        wait_until(list_affected_queues, PUSH_TIMEOUT_S / 2)
        time.sleep(random.uniform(0, 3))
        restore["end"] = gitea.restore_backup()
        context.record.host_restores.append(restore)
        unresolved_queues = {
            queue.name
            for queue in QUEUES
            if any(restore["start"] < push["time"] < restore["end"] for push in list_pushes(context, queue))
        }
        restore["queues"] = sorted(unresolved_queues)

        def push_lost_commits() -> bool:
            for queue in QUEUES:
                path = f"/v1/queue?queue={queue.name}"
                problems = context.client.send_with_retries("read_queue", path)["response"]["problems"]
                if any(problem["kind"] == "remote_rolled_back" for problem in problems):
                    context.cluster.run_client_command("rollback", "--push", "--queue", queue.name)
                elif has_pushed_since(context, queue, restore["end"]):
                    unresolved_queues.discard(queue.name)
            release_ended_runs(context)
            return not unresolved_queues

        if not wait_until(push_lost_commits, ROLLBACK_TIMEOUT_S):
            context.record.liveness_errors.append(f"{unresolved_queues} pushed nothing after the host's restore")
        wait_until(
            lambda: all("is_reported" in run for run in context.record.ci_runs if run["start"] < restore["end"]), 90
        )
        release_ended_runs(context)
