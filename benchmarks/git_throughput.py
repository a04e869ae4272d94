#!/usr/bin/env python3
"""Submits branches at a steady rate to a local cluster on a large repository, and waits until all have landed.

Each branch is created shortly before its submission, on the mainline's tip. A few targets get most edits. The workers get
their own cores. Creating and deleting the checkouts takes minutes on a disk, but little with TMPDIR=/dev/shm.
The exit status is 1 if a p99 exceeds its goal. A change that does not land, or a wrong file, is an error.
"""

import argparse
import math
import os
import random
import re
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from landing import (
    MERGEQ,
    create_remote,
    delete_directory,
    format_commit,
    print_progress,
    run_command,
    wait_until,
)
from submission import TARGET_COUNT, create_branches, send_request

SUBMISSION_GOAL_MS = 1000
PUSH_GOAL_MS = 3000
BRANCH_LEAD_TIME_S = 2
SAMPLE_COUNT = 10
WARM_UP_CONCURRENCY = 6


class Load:
    """The branches of one run, and the client that submits them."""

    def __init__(self, remote: Path, cluster: Path, seed: int) -> None:
        config = (cluster / "client.yaml").read_text()
        self.remote = remote
        self.first_commit = run_command("git", "-C", remote, "rev-parse", "main").strip()
        self.urls = re.findall(r"http://[\w.:]+", config)
        self.token = re.findall(r"token: (\S+)", config)[0]
        self.seed = seed
        self.ranked_targets = random.Random(seed).sample(range(TARGET_COUNT), TARGET_COUNT)
        self.weights = [1 / (rank + 1) for rank in range(TARGET_COUNT)]
        self.expected_paths: set[str] = set()

    def read_resource(self, path: str) -> Any:
        return send_request(f"{self.urls[0]}/v1/{path}", self.token)

    def submit_branch(self, index: int, due_at: float) -> float:
        """Returns the latency in milliseconds, from `due_at`."""
        generator, branch = random.Random(f"{self.seed} {index}"), f"b{index}"
        edited = generator.choices(self.ranked_targets, self.weights, k=min(200, int(generator.paretovariate(1))))
        files = {f"m{target}/d0/{branch}": f"{index}\n" * 20 for target in edited}
        self.expected_paths.update(files)
        time.sleep(max(0, due_at - BRANCH_LEAD_TIME_S - time.monotonic()))
        commit = format_commit(branch, "refs/heads/main^0", files).replace("> 0 +", f"> {int(time.time())} +")
        run_command("git", "-C", self.remote, "fast-import", "--quiet", input_text=commit)
        time.sleep(max(0, due_at - time.monotonic()))
        send_request(f"{self.urls[index % len(self.urls)]}/v1/branch-submissions", self.token, {"id": branch, "ref": branch})
        return (time.monotonic() - due_at) * 1000

    def wait_for_verdicts(self) -> None:
        def is_queue_empty() -> bool:
            pending_count = self.read_resource("queue")["pending_count"]
            print_progress(f"{pending_count} pending")
            return pending_count == 0

        wait_until(is_queue_empty, 2)

    def compute_push_delays(self, change_count: int) -> list[float]:
        """Returns the milliseconds from the last pass that each change needed, its own or a dependency's, to its verdict."""
        changes = [self.read_resource(f"changes/b{index}") for index in range(change_count)]
        print(f"{sum(len(change['builds']) for change in changes) / change_count:.2f} builds per change")
        ready_times_ms: dict[str, int] = {}
        for change in sorted(changes, key=lambda change: change["sequence"]):
            if change["state"] != "landed":
                raise AssertionError(f"change {change['id']} did not land: {change['verdict']}")
            build = next(build for build in change["builds"] if build["id"] == change["verdict"]["build"])
            dependency_times_ms = [ready_times_ms.get(dependency, 0) for dependency in build["assumes_landed"]]
            ready_times_ms[change["id"]] = max([build["finished_at_ms"], *dependency_times_ms])
        return [change["resolved_at_ms"] - ready_times_ms[change["id"]] for change in changes]


def separate_cores(cluster: Path, coordinator_core_count: int) -> None:
    cores = sorted(os.sched_getaffinity(0))
    for line in run_command("ps", "-eww", "-o", "pid=,args=").splitlines():
        if str(cluster) in line and "java" in line:
            own_cores = cores[coordinator_core_count:] if "worker" in line else cores[:coordinator_core_count]
            run_command("taskset", "--all-tasks", "--pid", "--cpu-list", ",".join(map(str, own_cores)), line.split()[0])


def measure_largest_mirror_mib(cluster: Path) -> int:
    # du reports the files that git deletes meanwhile.
    sizes = run_command("sh", "-c", 'du -sm "$0"/*/mirror* "$0"/*/*/mirror* 2>/dev/null; true', cluster)
    return max(int(line.split()[0]) for line in sizes.splitlines())


def report_latencies(name: str, latencies_ms: list[float], goal_ms: int) -> bool:
    median_ms, p99_ms, maximum_ms = (sorted(latencies_ms)[math.ceil(rank * len(latencies_ms)) - 1] for rank in (0.5, 0.99, 1))
    print(f"{name}: p50 {median_ms:.0f}, p99 {p99_ms:.0f}, maximum {maximum_ms:.0f} ms (goal {goal_ms} ms)")
    return p99_ms <= goal_ms


def warm_up_cluster(load: Load, budget: int) -> None:
    """Makes every node clone the repository, and every slot check it out."""
    with ThreadPoolExecutor(WARM_UP_CONCURRENCY) as pool:
        list(pool.map(lambda index: load.submit_branch(index, 0), range(-3 * budget, 0)))
    load.wait_for_verdicts()


def run_load(load: Load, cluster: Path, rate: float, duration_s: float) -> bool:
    change_count = round(rate * duration_s)
    with ThreadPoolExecutor(256) as pool:
        started_at = time.monotonic() + BRANCH_LEAD_TIME_S
        latencies_ms = pool.map(lambda index: load.submit_branch(index, started_at + index / rate), range(change_count))
        for _ in range(SAMPLE_COUNT):
            time.sleep(duration_s / SAMPLE_COUNT)
            pending_count, size_mib = load.read_resource("queue")["pending_count"], measure_largest_mirror_mib(cluster)
            print(f"{time.monotonic() - started_at:.0f} s: {pending_count} pending, largest mirror {size_mib} MiB", flush=True)
    submission_meets_goal = report_latencies("submission", list(latencies_ms), SUBMISSION_GOAL_MS)
    load.wait_for_verdicts()
    print(f"{change_count} changes were final after {time.monotonic() - started_at:.0f} s")
    paths = run_command("git", "-C", load.remote, "diff-tree", "-r", "--name-only", load.first_commit, "main").split()
    if set(paths) != load.expected_paths:
        raise AssertionError(f"the mainline differs in {set(paths) ^ load.expected_paths}")
    return report_latencies("pass to push", load.compute_push_delays(change_count), PUSH_GOAL_MS) and submission_meets_goal


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options are passed to `mergeq cluster up`.")
    parser.add_argument("--files", type=int, default=200_000)
    parser.add_argument("--changes-per-hour", type=float, default=12_000)
    parser.add_argument("--duration-s", type=float, default=600)
    parser.add_argument("--coordinator-cores", type=int, default=8, help="shared by the three coordinators")
    parser.add_argument("--budget", type=int, default=16, help="each slot has its own checkout")
    parser.add_argument("--seed", type=int, default=1)
    options, cluster_options = parser.parse_known_args()
    if options.coordinator_cores >= len(os.sched_getaffinity(0)):
        parser.error("--coordinator-cores must leave at least one core for the workers")
    sys.stdout.reconfigure(line_buffering=True)
    directory = Path(tempfile.mkdtemp(prefix="mergeq-git-throughput-"))
    remote, cluster = directory / "remote.git", directory / "cluster"
    try:
        print_progress(f"creating a repository of {options.files} files, and starting the cluster in {cluster}")
        create_remote(remote, options.files, TARGET_COUNT)
        create_branches(remote, 0, options.seed)
        run_command(
            MERGEQ, "cluster", "up", "--data-dir", cluster, "--repository", remote, "--build-command=true",
            "--workers=3", f"--budget={options.budget}", *cluster_options,
        )
        separate_cores(cluster, options.coordinator_cores)
        load = Load(remote, cluster, options.seed)
        print_progress(f"warm-up: {options.budget} slots check out {options.budget * options.files} files")
        warm_up_cluster(load, options.budget)
        return int(not run_load(load, cluster, options.changes_per_hour / 3600, options.duration_s))
    except Exception as error:
        # The interpreter prints it only after the slow deletion.
        print_progress(f"failed: {error!r}")
        raise
    finally:
        run_command(MERGEQ, "cluster", "down", "--data-dir", cluster)
        delete_directory(directory)


if __name__ == "__main__":
    sys.exit(main())
