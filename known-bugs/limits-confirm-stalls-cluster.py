#!/usr/bin/env python3
"""Returning restored changes ahead of later ones that have builds occupies the state thread, so that no queue accepts a request.

It follows the documented restore: repeat the later submissions, then confirm. RESTORED_COUNT, LATER_COUNT and BUDGET in the environment set
the sizes. --control submits the later changes on another target.
"""
import os
import sys
import time

from lib.limits_support import (
    LoadCluster,
    create_change,
    log,
    report_result,
    wait_until,
)

RESTORED_COUNT, LATER_COUNT = int(os.environ.get("RESTORED_COUNT", "3000")), int(os.environ.get("LATER_COUNT", "2000"))
BUDGET, MAX_LATENCY_S = int(os.environ.get("BUDGET", "8000")), 10
later_target = "other-target" if "--control" in sys.argv else "app"


def run_checked(*arguments):
    result = cluster.run_cli(*arguments)
    if result.returncode:
        raise RuntimeError(f"{arguments} exited with status {result.returncode}: {result.stdout}")


with LoadCluster(worker_count=2, slots=BUDGET // 2, budget=BUDGET) as cluster:
    for name in cluster.coordinators:
        cluster.start_node(name)
    cluster.wait_until_ready()
    cluster.submit_changes([create_change(f"c{index}", ["app"], 1200) for index in range(RESTORED_COUNT)], retry_s=120)
    run_checked("backup", cluster.directory / "backup.zip")
    for name in cluster.coordinators:
        cluster.kill_node(name)
    run_checked("restore", cluster.directory / "backup.zip", "--data-dir", cluster.config_directory)
    for name in cluster.coordinators + cluster.workers:
        cluster.start_node(name)
    cluster.wait_until_ready()
    cluster.submit_changes([create_change(f"later-{index}", [later_target], 1200) for index in range(LATER_COUNT)], retry_s=120)
    wait_until(lambda: time.sleep(1) or cluster.get_summary()["running_build_count"] >= min(LATER_COUNT, BUDGET // 2), 150, "builds")
    time.sleep(10)
    log(cluster.describe_queue())

    monitor, leader, start_s = cluster.start_monitor(), cluster.find_leader(), time.monotonic()
    cpu_s = cluster.read_thread_cpu_s(leader)["mergeq-state"]
    result = cluster.run_cli("confirm", "--all-queues")
    log(f"confirm exited with status {result.returncode}: {result.stdout[-200:]!r}; {cluster.list_busy_stacks(leader, 6)[:1]}")
    end_s = time.monotonic()
    wait_until(lambda: monitor.samples and monitor.samples[-1][0] > end_s + 2, 120)
    cpu_s = cluster.read_thread_cpu_s(leader)["mergeq-state"] - cpu_s
    max_latency_s = monitor.get_max_latency_s(start_s)
    report_result(f"confirm succeeds, and another queue accepts each submission within {MAX_LATENCY_S} s",
                  f"exit status {result.returncode}, up to {max_latency_s:.0f} s, and the state thread used {cpu_s:.0f} s of CPU time",
                  result.returncode == 0 and max_latency_s < MAX_LATENCY_S)
