"""Waits for conditions."""

import time
from collections.abc import Callable


def wait_until(condition: Callable[[], object], timeout_s: float) -> bool:
    """Returns whether condition became true within timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True
