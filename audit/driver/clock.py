"""Detects steps of the wall clock, which make the times of different processes incomparable."""

import math
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from audit.record import Json

# A quarter of the checker's clock tolerance.
MAX_OFFSET_CHANGE_S = 0.005
SAMPLE_INTERVAL_S = 0.02


class StepDetector:
    """Tracks the wall clock's offset from the monotonic clock. Slewing adjusts both clocks, so it is not a step."""

    def __init__(
        self,
        steps: list[Json],
        read_wall_clock: Callable[[], float] = time.time,
        read_monotonic_clock: Callable[[], float] = time.monotonic,
    ) -> None:
        self._steps = steps
        self._read_wall_clock = read_wall_clock
        self._read_monotonic_clock = read_monotonic_clock
        self._min_offset, self._max_offset = -math.inf, math.inf

    def sample_clocks(self) -> None:
        # Two monotonic readings bound the offset, however long the thread is descheduled between them.
        before, wall_time, after = self._read_monotonic_clock(), self._read_wall_clock(), self._read_monotonic_clock()
        min_offset, max_offset = wall_time - after, wall_time - before
        forward_s, backward_s = min_offset - self._max_offset, self._min_offset - max_offset
        if max(forward_s, backward_s) > MAX_OFFSET_CHANGE_S:
            self._steps.append({"time": wall_time, "size_s": forward_s if forward_s > 0 else -backward_s})
            self._min_offset, self._max_offset = min_offset, max_offset
        else:
            self._min_offset, self._max_offset = max(self._min_offset, min_offset), min(self._max_offset, max_offset)


@contextmanager
def monitor_clock(detector: StepDetector) -> Iterator[None]:
    stopped = threading.Event()

    def sample_until_stopped() -> None:
        while not stopped.wait(SAMPLE_INTERVAL_S):
            detector.sample_clocks()

    detector.sample_clocks()
    thread = threading.Thread(target=sample_until_stopped)
    thread.start()
    try:
        yield
    finally:
        stopped.set()
        thread.join()
        detector.sample_clocks()
