"""Faults of coordinators. Each takes their names with the leader first, and leaves all of them running."""

import shutil
import signal
import time
from collections.abc import Callable
from functools import wraps
from random import Random

from audit.driver.cluster import PAST_LEASE_S
from audit.driver.context import Context
from audit.driver.polling import wait_until

READY_TIMEOUT_S = 90


def wait_for_coordinators(context: Context) -> list[str]:
    """Waits until all are ready, and returns their names with the leader first."""
    statuses = {}

    def is_ready() -> bool:
        for node, name in enumerate(context.cluster.coordinators):
            statuses[name] = context.client.send_unrecorded(node, "/healthz")[1]
        return all(status.get("ready") for status in statuses.values()) and any(
            status["leader"] for status in statuses.values()
        )

    if not wait_until(is_ready, READY_TIMEOUT_S):
        raise TimeoutError(f"the coordinators are not ready after {READY_TIMEOUT_S} s: {statuses}")
    return sorted(statuses, key=lambda name: not statuses[name]["leader"])


def add_recovery(inject: Callable[[Context, list[str]], None]) -> Callable[[Context, Random], None]:
    @wraps(inject)
    def inject_and_recover(context: Context, random: Random) -> None:
        leader, *followers = wait_for_coordinators(context)
        inject(context, [leader, *random.sample(followers, len(followers))])
        wait_for_coordinators(context)

    return inject_and_recover


def sleep_during_outage(context: Context, names: list[str], duration_s: float) -> None:
    time.sleep(0.1)  # Signal delivery is asynchronous.
    start = time.time()
    time.sleep(duration_s)
    if len(names) > len(context.cluster.coordinators) // 2:
        context.record.quorum_losses.append({"start": start, "end": time.time()})
    else:
        context.record.minority_outages.append({"start": start, "end": time.time(), "isolated_nodes": []})


def pause_nodes(context: Context, names: list[str], duration_s: float) -> None:
    context.cluster.signal_nodes(signal.SIGSTOP, *names)
    sleep_during_outage(context, names, duration_s)
    context.cluster.signal_nodes(signal.SIGCONT, *names)


def kill_nodes(context: Context, names: list[str], duration_s: float) -> None:
    context.cluster.stop_nodes(*names)
    sleep_during_outage(context, names, duration_s)
    context.cluster.start_nodes(*names)


def wait_for_delayed_push(context: Context) -> None:
    flag_file = context.directory / "delay-push"
    flag_file.touch()
    wait_until(lambda: not flag_file.exists(), 15)


def kill_leader(context: Context, names: list[str]) -> None:
    kill_nodes(context, names[:1], 1)


def terminate_leader(context: Context, names: list[str]) -> None:
    context.cluster.stop_nodes(names[0], signal_number=signal.SIGTERM)
    context.cluster.start_nodes(names[0])


def pause_leader(context: Context, names: list[str]) -> None:
    """Ends within the client's timeout, so that the deposed leader answers the requests that waited for it."""
    pause_nodes(context, names[:1], 3)


def pause_leader_past_lease(context: Context, names: list[str]) -> None:
    pause_nodes(context, names[:1], PAST_LEASE_S)


def pause_followers_past_lease(context: Context, names: list[str]) -> None:
    pause_nodes(context, names[len(names) // 2 :], PAST_LEASE_S)


def kill_majority(context: Context, names: list[str]) -> None:
    kill_nodes(context, names[: len(names) // 2 + 1], 4)


def kill_minority_past_lease(context: Context, names: list[str]) -> None:
    kill_nodes(context, names[: len(names) // 2], PAST_LEASE_S)


def kill_all_coordinators(context: Context, names: list[str]) -> None:
    kill_nodes(context, names, 0.5)


def erase_disks(context: Context, names: list[str]) -> None:
    for name in names:
        (context.cluster.directory / name / "data").rename(context.directory / f"erased-{time.time_ns()}")


def erase_minority_disks(context: Context, names: list[str]) -> None:
    minority = names[: len(names) // 2]
    context.cluster.stop_nodes(*minority)
    erase_disks(context, minority)
    context.cluster.start_nodes(*minority)


def roll_back_minority_disks(context: Context, names: list[str]) -> None:
    """A bare majority commits. Its followers lose those entries, and restart with only the lagging nodes."""
    leader, rolled_back, lagging = names[0], names[1::2], names[2::2]
    directories = [context.cluster.directory / name for name in rolled_back]
    context.cluster.stop_nodes(*rolled_back)
    time.sleep(1)  # The nodes' git subprocesses outlive them.
    for directory in directories:
        shutil.copytree(directory / "data", directory / "older-data", symlinks=True)
    context.cluster.start_nodes(*rolled_back)
    wait_for_coordinators(context)
    context.cluster.stop_nodes(*lagging)
    time.sleep(3)
    context.cluster.stop_nodes(leader, *rolled_back)
    erase_disks(context, rolled_back)
    for directory in directories:
        (directory / "older-data").rename(directory / "data")
    context.cluster.start_nodes(*rolled_back, *lagging)
    time.sleep(7)
    context.cluster.start_nodes(leader)


def kill_leader_during_push(context: Context, names: list[str]) -> None:
    wait_for_delayed_push(context)
    kill_nodes(context, names[:1], 1)


def pause_leader_during_push(context: Context, names: list[str]) -> None:
    wait_for_delayed_push(context)
    pause_nodes(context, names[:1], 4)


COORDINATOR_FAULTS = [
    add_recovery(fault)
    for fault in (
        kill_leader,
        terminate_leader,
        pause_leader,
        pause_leader_past_lease,
        pause_followers_past_lease,
        kill_majority,
        kill_all_coordinators,
        erase_minority_disks,
        roll_back_minority_disks,
    )
]
LEADER_FAULTS = [add_recovery(fault) for fault in (kill_leader, pause_leader, erase_minority_disks)]
MINORITY_FAULTS = [add_recovery(kill_minority_past_lease)]
PUSH_FAULTS = [add_recovery(kill_leader_during_push), add_recovery(pause_leader_during_push)]
