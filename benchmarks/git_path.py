#!/usr/bin/env python3
"""Times branch submissions and landings on a local cluster whose coordinators reach the remote through a delay.

No build runs during a timed part. With --backlog, it instead leaves that many changes pending, and measures the bytes that
a push downloads and the latency of explain. A change that is missing from the mainline or has no pin is an error.
"""

import argparse
import math
import random
import re
import statistics
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from delayed_remote import DelayedRemote
from landing import (
    MERGEQ,
    create_remote,
    delete_directory,
    format_commit,
    print_progress,
    run_command,
    wait_until,
)
from submission import TARGET_COUNT, send_request

CONCURRENCY = 24
SINGLE_LANDING_COUNT = 2
EXPLAIN_COUNT = 300

# Exceeds the interval at which the leader maintains its mirror and the pins.
MAINTENANCE_WAIT_S = 11


class Benchmark:
    """A client of one cluster, and the figures that it has measured."""

    def __init__(self, launcher: Path, server: DelayedRemote, cluster: Path) -> None:
        self.launcher = launcher
        self.server = server
        self.client_config = cluster / "client.yaml"
        config = self.client_config.read_text()
        self.urls = re.findall(r"http://[\w.:]+", config)
        self.token = re.findall(r"token: (\S+)", config)[0]
        self.branch_count = 0
        self.figures: list[str] = []

    def run_git(self, *arguments: str, input_text: str = "") -> str:
        return run_command("git", "-C", self.server.repository, *arguments, input_text=input_text).strip()

    def run_client(self, *arguments: str) -> None:
        run_command(self.launcher, *arguments, "--config", self.client_config)

    def call_api(self, path: str, body: object = None, node_index: int = 0) -> Any:
        return send_request(f"{self.urls[node_index % len(self.urls)]}/v1/{path}", self.token, body)

    def create_branches(self, count: int) -> list[str]:
        indexes = range(self.branch_count, self.branch_count + count)
        self.branch_count += count
        base = self.run_git("rev-parse", "main")
        commits = "".join(
            format_commit(f"x{index}", base, {f"m{index % TARGET_COUNT}/d0/b{index}": f"{index}\n"}) for index in indexes
        )
        self.run_git("fast-import", "--quiet", input_text=commits.replace("> 0 +", f"> {int(time.time())} +"))
        return [f"x{index}" for index in indexes]

    def submit_branches(self, branches: list[str]) -> None:
        def submit_branch(branch: str) -> None:
            self.call_api("branch-submissions", {"id": branch, "ref": branch}, int(branch[1:]))

        with ThreadPoolExecutor(CONCURRENCY) as pool:
            list(pool.map(submit_branch, branches))

    @contextmanager
    def measure_operation(self, samples: list[tuple[float, int]]) -> Iterator[None]:
        """Appends the duration in seconds and the number of connections to `samples`."""
        started_at, connection_count = time.monotonic(), self.server.connection_count
        yield
        samples.append((time.monotonic() - started_at, self.server.connection_count - connection_count))

    def record_figure(self, name: str, samples: list[tuple[float, int]]) -> None:
        durations_s, connection_counts = zip(*samples)
        self.figures.append(
            f"{name}: {statistics.median(durations_s):.2f} s, {statistics.median(connection_counts):.0f} connections"
        )
        print_progress(self.figures[-1])

    def wait_for_passes(self, branches: list[str]) -> None:
        def has_passed(branch: str) -> bool:
            return any(build.get("result") == "passed" for build in self.call_api(f"changes/{branch}")["builds"])

        for branch in branches:
            wait_until(lambda branch=branch: has_passed(branch), 0.2)

    def land_branches(self, branches: list[str], samples: list[tuple[float, int]]) -> None:
        """Times the passed `branches` from the request that resumes landing until the remote has them."""
        base = self.run_git("rev-parse", "main")
        mainline_file = self.server.repository / "refs/heads/main"
        control_version = self.call_api("queue")["control_version"]
        with self.measure_operation(samples):
            self.call_api(f"queue/resume?control_version={control_version}", {})
            wait_until(lambda: mainline_file.read_text().strip() != base, 0.005)
        if len(self.run_git("diff", "--name-only", base, "main").split()) != len(branches):
            raise AssertionError(f"the push does not hold all {len(branches)} changes")
        wait_until(lambda: self.call_api("queue")["pending_count"] == 0, 0.1)
        self.run_client("pause", "--reason", "benchmark")

    def measure_operations(self, change_count: int, budget: int) -> None:
        print_progress("warm-up: every coordinator clones the repository")
        branches = self.create_branches(CONCURRENCY)
        self.submit_branches(branches)
        self.wait_for_passes(branches)
        self.land_branches(branches, [])

        self.run_client("budget", "0")
        branches, samples = self.create_branches(change_count), []
        with self.measure_operation(samples):
            self.submit_branches(branches)
        self.record_figure(f"{change_count} submissions, {CONCURRENCY} at once", samples)
        submitted_at = time.monotonic()
        self.run_client("budget", str(budget))
        self.wait_for_passes(branches)
        time.sleep(max(0, submitted_at + MAINTENANCE_WAIT_S - time.monotonic()))
        self.record_push_download(change_count)
        samples = []
        self.land_branches(branches, samples)
        self.record_figure(f"landing {change_count}", samples)

        samples = []
        for _ in range(SINGLE_LANDING_COUNT):
            branches = self.create_branches(1)
            self.submit_branches(branches)
            # A real build lasts longer.
            time.sleep(MAINTENANCE_WAIT_S)
            self.wait_for_passes(branches)
            self.land_branches(branches, samples)
        self.record_figure("landing one", samples)

    def measure_backlog(self, change_count: int) -> None:
        self.run_client("budget", "0")
        commits = set()
        while self.branch_count < change_count:
            branches = self.create_branches(min(200, change_count - self.branch_count))
            self.submit_branches(branches)
            commits.update(self.run_git("rev-parse", *branches).split())
            # The users' own branches would hide the cost of the pins.
            self.run_git("update-ref", "--stdin", input_text="".join(f"delete refs/heads/{name}\n" for name in branches))
            print_progress(f"{self.branch_count} pending")
        time.sleep(MAINTENANCE_WAIT_S)
        if unpinned_commits := commits - set(self.run_git("rev-list", "--all").split()):
            raise AssertionError(f"no ref reaches {len(unpinned_commits)} pending commits")
        self.record_push_download(change_count)
        self.run_client("budget", "1")
        latencies_ms = []
        for index in random.Random(1).choices(range(change_count), k=EXPLAIN_COUNT):
            started_at = time.monotonic()
            self.call_api(f"changes/x{index}/explanation")
            latencies_ms.append((time.monotonic() - started_at) * 1000)
            time.sleep(0.05)
        median_ms, p99_ms = (sorted(latencies_ms)[math.ceil(rank * EXPLAIN_COUNT) - 1] for rank in (0.5, 0.99))
        self.figures.append(f"explain with {change_count} pending: p50 {median_ms:.0f} ms, p99 {p99_ms:.0f} ms")

    def record_push_download(self, pending_count: int) -> None:
        lines = self.run_git("receive-pack", "--advertise-refs", ".").splitlines(keepends=True)
        byte_count = sum(len(line) for line in lines if " refs/heads/x" not in line)
        self.figures.append(f"download of a push with {pending_count} pending, without their branches: {byte_count} bytes")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options are passed to `mergeq cluster up`.")
    parser.add_argument("--launcher", type=Path, default=MERGEQ, help="the mergeq command of another version")
    parser.add_argument("--files", type=int, default=100_000)
    parser.add_argument("--changes", type=int, default=200)
    parser.add_argument("--backlog", type=int, default=0, help="the number of changes to leave pending")
    parser.add_argument("--round-trip-ms", type=float, default=50)
    parser.add_argument("--budget", type=int, default=6)
    options, cluster_options = parser.parse_known_args()
    directory = Path(tempfile.mkdtemp(prefix="mergeq-git-path-"))
    remote, cluster = directory / "remote.git", directory / "cluster"
    try:
        print_progress(f"creating a repository of {options.files} files, and starting the cluster in {cluster}")
        create_remote(remote, options.files, TARGET_COUNT)
        server = DelayedRemote(remote, options.round_trip_ms / 1000)
        run_command(
            options.launcher, "cluster", "up", "--data-dir", cluster, "--repository", server.url, "--worker-repository", remote,
            "--build-command=true", f"--budget={options.budget}", *cluster_options,
        )
        benchmark = Benchmark(options.launcher, server, cluster)
        benchmark.run_client("pause", "--reason", "benchmark")
        if options.backlog:
            benchmark.measure_backlog(options.backlog)
        else:
            benchmark.measure_operations(options.changes, options.budget)
    finally:
        run_command(options.launcher, "cluster", "down", "--data-dir", cluster)
        delete_directory(directory)
    print("\n".join(benchmark.figures))
    return 0


if __name__ == "__main__":
    sys.exit(main())
