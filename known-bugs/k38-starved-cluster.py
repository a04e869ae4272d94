#!/usr/bin/env python3
"""A coordinator runs for only 10 ms of every 2 s. It must answer a read within 1 s. With --control, it is not starved."""
import json
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lib.git_support import CONTROL, Queue, report_result


def measure_read_s(queue: Queue) -> float:
    start_s = time.monotonic()
    queue.get_json("/v1/queue")
    return time.monotonic() - start_s


with Queue({"README": "1\n"}) as queue, ThreadPoolExecutor(1) as executor:
    queue.start(16000)
    nodes = json.loads(queue.run_mergeq("cluster", "status", "--data-dir", queue.cluster, "--json").stdout)["nodes"]
    pid = next(node["pid"] for node in nodes if node["role"] == "coordinator")
    measure_read_s(queue)
    pause_signal = signal.SIGCONT if CONTROL else signal.SIGSTOP
    try:
        os.kill(pid, pause_signal)
        read = executor.submit(measure_read_s, queue)
        while not read.done():
            time.sleep(2)
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.01)
            os.kill(pid, pause_signal)
    finally:
        os.kill(pid, signal.SIGCONT)
    sys.exit(report_result("available", "unavailable" if read.exception() or read.result() > 1 else "available"))
