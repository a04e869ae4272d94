"""Runs clients and faults concurrently."""

import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from contextlib import contextmanager
from random import Random

from audit.driver.context import Context

Task = Callable[[Context, Random], None]
WARMUP_S = 8


@contextmanager
def record_fault(context: Context, name: str, scope: str) -> Iterator[None]:
    start = time.time()
    yield
    context.record.faults.append({"name": name, "scope": scope, "start": start, "end": time.time()})


def inject_each_fault(scope: str, faults: Sequence[Task], context: Context, random: Random) -> None:
    """Injects the faults in random order, unless the load ends first."""
    for inject in random.sample(faults, len(faults)):
        if context.load_ended.wait(random.uniform(3, 8)):
            return
        with record_fault(context, inject.__name__, scope):
            inject(context, random)


def inject_faults(scope: str, faults: Sequence[Task], context: Context, random: Random) -> None:
    context.load_ended.wait(WARMUP_S)
    while not context.load_ended.is_set():
        inject_each_fault(scope, faults, context, random)


def run_tasks(
    context: Context,
    tasks: Sequence[Task],
    seed: str,
    duration_s: float,
    is_complete: Callable[[], bool] = lambda: True,
) -> None:
    """Ends the load once duration_s has passed and is_complete returns true, or a task raises an exception."""
    context.load_ended.clear()
    with ThreadPoolExecutor(len(tasks)) as executor:
        try:
            futures = [executor.submit(task, context, Random(f"{seed}:{index}")) for index, task in enumerate(tasks)]
            ended_tasks = wait(futures, duration_s, FIRST_EXCEPTION).done
            while not (any(task.exception() for task in ended_tasks) or is_complete()):
                ended_tasks = wait(futures, 1, FIRST_EXCEPTION).done
        finally:
            context.load_ended.set()
    for future in futures:
        future.result()
