"""Faults between a group's intent and the end of its push."""

import time
from collections.abc import Callable

from audit.driver.context import Context
from audit.driver.coordinator_faults import (
    add_recovery,
    erase_minority_disks,
    kill_leader,
    pause_nodes,
)
from audit.driver.polling import wait_until
from audit.driver.queues.hosting import QUEUES, get_hook_directory

GROUP_TIMEOUT_S = 60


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
