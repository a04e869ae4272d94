"""Faults of workers."""

import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager
from random import Random

from audit.driver.cluster import PAST_LEASE_S, WORKERS
from audit.driver.context import Context


@contextmanager
def record_outage(context: Context, name: str) -> Iterator[None]:
    start = time.time()
    yield
    context.record.worker_outages.append({"worker": name, "start": start, "end": time.time()})


@contextmanager
def stall_builds(context: Context, name: str) -> Iterator[None]:
    """Keeps the worker's real builds running; see build.sh."""
    stall_file = context.get_flag_file(f"stall-{name}")
    stall_file.touch()
    time.sleep(1.5)
    yield
    time.sleep(2)
    stall_file.unlink(missing_ok=True)


def interrupt_worker(context: Context, random: Random, signal_number: int, duration_s: float) -> None:
    name = random.choice(WORKERS)
    with stall_builds(context, name), record_outage(context, name):
        if signal_number == signal.SIGSTOP:
            context.cluster.signal_nodes(signal.SIGSTOP, name)
            time.sleep(duration_s)
            context.cluster.signal_nodes(signal.SIGCONT, name)
        else:
            context.cluster.stop_nodes(name, signal_number=signal_number)
            time.sleep(duration_s)
            context.cluster.start_nodes(name)


def kill_worker(context: Context, random: Random) -> None:
    interrupt_worker(context, random, signal.SIGKILL, 0)


def kill_worker_past_lease(context: Context, random: Random) -> None:
    interrupt_worker(context, random, signal.SIGKILL, PAST_LEASE_S)


def terminate_worker(context: Context, random: Random) -> None:
    interrupt_worker(context, random, signal.SIGTERM, 1)


def pause_worker(context: Context, random: Random) -> None:
    interrupt_worker(context, random, signal.SIGSTOP, 5)


def pause_worker_past_lease(context: Context, random: Random) -> None:
    interrupt_worker(context, random, signal.SIGSTOP, PAST_LEASE_S)


WORKER_FAULTS = [kill_worker, kill_worker_past_lease, terminate_worker, pause_worker, pause_worker_past_lease]
