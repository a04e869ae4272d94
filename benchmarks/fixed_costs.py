#!/usr/bin/env python3
"""Measures the start of a build with dependencies, a worker's CPU time for an empty build, and `mergeq status`.

One coordinator and one worker run with landing paused. Each measured change has a build of its own, on top of the same
pending changes. Only the worker's remote is delayed. The last lines have the medians.
"""

import argparse
import json
import os
import re
import resource
import statistics
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from delayed_remote import DelayedRemote
from landing import MERGEQ, create_remote, format_commit, run_command, wait_until
from submission import send_request

TARGET_COUNT = 200
WARM_UP_COUNT = 2
BUILD_COMMAND = "date +started=%s%3N"

# Covers the worker's work after it has reported a result.
SETTLING_TIME_S = 0.3


def read_cpu_time_ms(pid: int) -> float:
    """Returns the CPU time of the process `pid` and of the descendants that it has waited for."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return sum(map(int, fields[11:15])) * 1000 / os.sysconf("SC_CLK_TCK")


class Cluster:
    def __init__(self, launcher: Path, directory: Path, server: DelayedRemote):
        self.launcher = launcher
        self.config = directory / "client.yaml"
        self.url = re.findall(r"http://[\w.:]+", self.config.read_text())[0]
        self.token = re.findall(r"token: (\S+)", self.config.read_text())[0]
        self.server = server
        nodes = json.loads(
            run_command(
                launcher, "cluster", "status", "--data-dir", directory, "--json"
            )
        )["nodes"]
        self.worker_pid = next(
            node["pid"] for node in nodes if node["role"] == "worker"
        )

    def run_client(self, *arguments: str) -> str:
        return run_command(self.launcher, *arguments, "--config", self.config)

    def build_change(self, name: str) -> dict[str, Any]:
        """Submits a change that depends on all pending ones, and returns its first passed build."""

        def find_passed_builds() -> list[dict[str, Any]]:
            builds = send_request(f"{self.url}/v1/changes/{name}", self.token)["builds"]
            return [build for build in builds if build.get("result") == "passed"]

        commit = format_commit(name, "refs/heads/main^0", {f"m0/d0/{name}": "text\n"})
        run_command(
            "git",
            "-C",
            self.server.repository,
            "fast-import",
            "--quiet",
            input_text=commit,
        )
        self.run_client("submit", "--ref", name, "--id", name)
        wait_until(lambda: bool(find_passed_builds()), 0.1)
        return find_passed_builds()[0]

    def measure_build(self, name: str, dependency_count: int) -> dict[str, float]:
        initial_cpu_time_ms = read_cpu_time_ms(self.worker_pid)
        initial_connection_count = self.server.connection_count
        build = self.build_change(name)
        time.sleep(SETTLING_TIME_S)
        cpu_time_ms = read_cpu_time_ms(self.worker_pid) - initial_cpu_time_ms
        connection_count = self.server.connection_count - initial_connection_count
        if len(build["assumes_landed"]) != dependency_count:
            raise AssertionError(
                f"expected {dependency_count} dependencies, but the build was {build}"
            )
        started_at_ms = int(
            re.search(
                r"started=(\d+)", self.run_client("logs", "--build", build["id"])
            )[1]
        )
        self.run_client("cancel", name)
        return {
            "build start, ms": started_at_ms - build["funded_at_ms"],
            "connections per build": connection_count,
            "worker CPU time per build, ms": cpu_time_ms,
        }

    def measure_status(self) -> dict[str, float]:
        initial_cpu_time_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        started_at = time.monotonic()
        self.run_client("status")
        return {
            "status, ms": (time.monotonic() - started_at) * 1000,
            "status CPU time, ms": (
                sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
                - initial_cpu_time_s
            )
            * 1000,
        }


def measure_cluster(
    cluster: Cluster, options: argparse.Namespace
) -> list[dict[str, float]]:
    cluster.run_client("pause", "--reason", "benchmark")
    for index in range(options.dependencies):
        cluster.build_change(f"dependency-{index}")
    samples = []
    for index in range(WARM_UP_COUNT + options.builds):
        samples.append(cluster.measure_build(f"change-{index}", options.dependencies))
        print(samples[-1], flush=True)
    return samples[WARM_UP_COUNT:] + [
        cluster.measure_status() for _ in range(options.commands)
    ]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--launcher",
        type=Path,
        help="bin/mergeq of an installation; default: this checkout's",
    )
    parser.add_argument("--files", type=int, default=100_000)
    parser.add_argument("--dependencies", type=int, default=14)
    parser.add_argument("--round-trip-ms", type=float, default=50)
    parser.add_argument("--builds", type=int, default=5)
    parser.add_argument(
        "--commands", type=int, default=15, help="runs of `mergeq status`"
    )
    options = parser.parse_args()
    # The checkout's wrapper hashes the sources at each start, which an installation does not.
    launcher = options.launcher or Path(
        run_command("env", "MERGEQ_PRINT_LAUNCHER=1", MERGEQ).strip()
    )
    with tempfile.TemporaryDirectory(prefix="mergeq-fixed-costs-") as directory:
        remote, data_directory = (
            Path(directory, "remote.git"),
            Path(directory, "cluster"),
        )
        create_remote(remote, options.files, TARGET_COUNT)
        server = DelayedRemote(remote, options.round_trip_ms / 1000)
        try:
            run_command(
                launcher, "cluster", "up", "--data-dir", data_directory, "--repository", remote,
                "--worker-repository", server.url, "--build-command", BUILD_COMMAND,
                "--coordinators=1", "--workers=1", "--budget=1", "--policy=single-path",
            )  # fmt: skip
            samples = measure_cluster(
                Cluster(launcher, data_directory, server), options
            )
        finally:
            run_command(launcher, "cluster", "down", "--data-dir", data_directory)
    for name in dict.fromkeys(name for sample in samples for name in sample):
        print(
            f"{name}: {statistics.median(sample[name] for sample in samples if name in sample):.0f}"
        )
    return 0


if __name__ == "__main__":
    sys.exit(main())
