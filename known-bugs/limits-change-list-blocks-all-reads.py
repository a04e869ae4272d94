#!/usr/bin/env python3
"""Listing a backlog whose changes share 200 targets takes the read thread for so long that `cancel --author` and all other reads fail.

CHANGE_COUNT and TARGET_COUNT in the environment set the sizes. --control gives the same changes one shared target.
"""
import os
import sys
import threading
import time

from lib.limits_support import (
    LoadCluster,
    create_change,
    log,
    report_result,
)

CHANGE_COUNT, MAX_LATENCY_S = int(os.environ.get("CHANGE_COUNT", "10_000")), 8
target_count = 1 if "--control" in sys.argv else int(os.environ.get("TARGET_COUNT", "200"))
targets = [f"//pkg{index}:lib" for index in range(target_count)]


def read_other_queue(name):
    while not stop.wait(0.5):
        start_s = time.monotonic()
        status, _response = cluster.request(name, "GET", "/v1/changes/other-1", timeout_s=60)
        reads.append((time.monotonic() - start_s, status))


with LoadCluster(worker_count=0) as cluster:
    cluster.start_nodes()
    cluster.add_queue("other")
    cluster.call("POST", "/v1/changes?queue=other", create_change("other-1", ["a"]))
    cluster.submit_changes([create_change(f"c{index}", targets, author="bot") for index in range(CHANGE_COUNT)], batch_size=250, retry_s=120)
    time.sleep(5)

    reads, stop = [], threading.Event()
    readers = [threading.Thread(target=read_other_queue, args=(name,), daemon=True) for name in cluster.coordinators]
    cpu_s = {name: cluster.read_thread_cpu_s(name)["mergeq-read"] for name in cluster.coordinators}
    for reader in readers:
        reader.start()
    start_s = time.monotonic()
    result = cluster.run_cli("cancel", "--author", "bot")
    log(f"cancel --author exited with status {result.returncode} after {time.monotonic() - start_s:.0f} s: {result.stdout[-300:]!r}")
    for name in cluster.coordinators:
        log(f"{name}: mergeq-read used {cluster.read_thread_cpu_s(name)['mergeq-read'] - cpu_s[name]:.0f} s of CPU time")
    stop.set()
    for reader in readers:
        reader.join()
    max_latency_s, refusal_count = max(reads)[0], sum(status != 200 for _, status in reads)
    pending_count = cluster.get_summary(timeout_s=60, retry_s=120)["pending_count"]
    report_result(f"no pending change, and reads of another queue within {MAX_LATENCY_S} s",
                  f"{pending_count} pending, exit status {result.returncode}, reads of up to {max_latency_s:.0f} s, {refusal_count} refused",
                  pending_count == 0 and max_latency_s < MAX_LATENCY_S and refusal_count == 0)
